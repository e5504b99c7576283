//! A file of the log's blocks.
//!
//! The file is a series of blocks, each after its length as four big-endian bytes. The hash chain exposes a torn or
//! damaged write, and the copy then ends before it.

use std::{
    fs::{File, OpenOptions},
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    path::Path,
};

use crate::{LogBlock, LogPosition, Signed, decode, encode, write_private_file};

const MAX_FRAME_SIZE: usize = 2 * LogBlock::MAX_PLAINTEXT_SIZE;
/// The offset of one block in this many is kept in memory.
const INDEX_STRIDE: u64 = 64;

pub(crate) struct BlockFile {
    file: File,
    position: LogPosition,
    /// Of the valid blocks, in bytes. A failed write may have left more.
    size: u64,
    /// Element `index` is the offset after `index * INDEX_STRIDE` blocks.
    offsets: Vec<u64>,
}

impl BlockFile {
    /// Reads all of the file.
    pub fn open(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        let file = options.open(path)?;
        let mut reader = BufReader::new(file.try_clone()?);
        let mut log = Self { file, position: LogPosition::default(), size: 0, offsets: vec![0] };
        while let Some((block, size)) = read_frame(&mut reader)?.filter(|(block, _)| block.previous == log.position) {
            log.record_block(&block, size);
        }
        Ok(log)
    }

    pub fn position(&self) -> LogPosition {
        self.position
    }

    pub fn has_trailing_bytes(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.len() > self.size)
    }

    /// Returns whether the log that ends at `position` is a prefix of this one.
    pub fn includes_position(&self, position: LogPosition) -> io::Result<bool> {
        if position.sequence >= self.position.sequence {
            return Ok(position == self.position);
        }
        let (next_block, _) =
            read_frame(&mut self.seek_block(position.sequence)?.0)?.ok_or(io::ErrorKind::InvalidData)?;
        Ok(next_block.previous == position)
    }

    /// Creates the file `path` with the blocks up to `end`.
    pub fn copy_prefix(&self, end: LogPosition, path: &Path) -> io::Result<Self> {
        let (mut reader, size) = self.seek_block(end.sequence)?;
        reader.rewind()?;
        write_private_file(path, &[])?;
        io::copy(&mut reader.take(size), &mut OpenOptions::new().write(true).open(path)?)?;
        let copy = Self::open(path, OpenOptions::new().read(true).write(true))?;
        copy.file.sync_data()?;
        if copy.position == end { Ok(copy) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    /// Writes the blocks after the first `sequence` again, and syncs the file. After a failed sync, Linux still returns
    /// the bytes that it could not write, and no later sync writes them.
    pub fn rewrite_blocks(&mut self, sequence: u64) -> io::Result<()> {
        if sequence < self.position.sequence {
            let (mut reader, offset) = self.seek_block(sequence)?;
            let mut bytes = vec![0; self.size.checked_sub(offset).ok_or(io::ErrorKind::InvalidData)? as usize];
            reader.read_exact(&mut bytes)?;
            self.file.seek(SeekFrom::Start(offset))?;
            self.file.write_all(&bytes)?;
        }
        self.file.sync_data()
    }

    /// Appends `blocks` durably.
    pub fn append_blocks(&mut self, blocks: &[Signed<LogBlock>]) -> io::Result<()> {
        match blocks.first() {
            None => return Ok(()),
            Some(first) if first.previous != self.position => return Err(io::ErrorKind::InvalidInput.into()),
            Some(_) => {}
        }
        let frames: Vec<_> = blocks.iter().map(encode_frame).collect();
        self.file.set_len(self.size)?;
        self.file.seek(SeekFrom::Start(self.size))?;
        self.file.write_all(&frames.concat())?;
        self.file.sync_data()?;
        blocks.iter().zip(frames).for_each(|(block, frame)| self.record_block(block, frame.len() as u64));
        Ok(())
    }

    /// Returns the blocks that follow the first `sequence`, up to [`LogBlock::TRANSFER_SIZE`].
    pub fn read_blocks(&self, sequence: u64) -> io::Result<Vec<Signed<LogBlock>>> {
        let (mut blocks, mut size) = (Vec::new(), 0);
        if sequence < self.position.sequence {
            let (mut reader, _) = self.seek_block(sequence)?;
            while size < LogBlock::TRANSFER_SIZE as u64 && sequence + (blocks.len() as u64) < self.position.sequence {
                let (block, frame_size) = read_frame(&mut reader)?.ok_or(io::ErrorKind::InvalidData)?;
                if block.previous.sequence != sequence + blocks.len() as u64 {
                    return Err(io::ErrorKind::InvalidData.into());
                }
                size += frame_size;
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// Keeps the first `sequence` blocks.
    pub fn truncate(&mut self, sequence: u64) -> io::Result<()> {
        if sequence < self.position.sequence {
            let (mut reader, offset) = self.seek_block(sequence)?;
            let (next_block, _) = read_frame(&mut reader)?.ok_or(io::ErrorKind::InvalidData)?;
            self.file.set_len(offset)?;
            (self.position, self.size) = (next_block.previous, offset);
            self.offsets.truncate((sequence / INDEX_STRIDE) as usize + 1);
        }
        Ok(())
    }

    /// Returns a reader after the first `sequence` blocks, and its offset.
    fn seek_block(&self, sequence: u64) -> io::Result<(BufReader<&File>, u64)> {
        let (mut reader, mut offset) = (BufReader::new(&self.file), self.offsets[(sequence / INDEX_STRIDE) as usize]);
        reader.seek(SeekFrom::Start(offset))?;
        for _ in 0..sequence % INDEX_STRIDE {
            offset += read_frame(&mut reader)?.ok_or(io::ErrorKind::InvalidData)?.1;
        }
        Ok((reader, offset))
    }

    fn record_block(&mut self, block: &Signed<LogBlock>, frame_size: u64) {
        (self.position, self.size) = (block.compute_position(), self.size + frame_size);
        self.offsets.extend(self.position.sequence.is_multiple_of(INDEX_STRIDE).then_some(self.size));
    }
}

fn encode_frame(block: &Signed<LogBlock>) -> Vec<u8> {
    let bytes = encode(block);
    [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
}

/// Returns the block and the size of its frame, or `None` at the end or at a damaged frame.
fn read_frame(reader: &mut impl Read) -> io::Result<Option<(Signed<LogBlock>, u64)>> {
    let mut read_bytes = |count: usize| {
        let mut bytes = Vec::with_capacity(count);
        reader.take(count as u64).read_to_end(&mut bytes).map(|_| bytes)
    };
    let length = read_bytes(4)?.try_into().ok().map(|bytes| u32::from_be_bytes(bytes) as usize);
    let Some(length) = length.filter(|length| *length <= MAX_FRAME_SIZE) else { return Ok(None) };
    let bytes = read_bytes(length)?;
    Ok(decode(&bytes).filter(|_| bytes.len() == length).map(|block| (block, 4 + length as u64)))
}
