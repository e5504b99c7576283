//! A copy of the controllers' log in a state directory.
//!
//! It drops a valid block only when a complete replacement is renamed over it. A second file records where the copy
//! ended, so that a copy which has lost blocks is known to be partial.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
};

use crate::{
    LogBlock, LogPosition, LogTransfer, Signed, StateDirectory, block_file::BlockFile, decode_prefix, encode,
    write_private_file,
};

const FILE_NAME: &str = "control-log";
const REPLACEMENT_FILE_NAME: &str = "control-log.new";
const END_FILE_NAME: &str = "control-log.end";
/// The recorded end of a copy that may have lost any number of blocks. No log includes it.
const UNKNOWN_END: LogPosition = LogPosition { sequence: u64::MAX, hash: [0; 32] };

pub struct LogFile {
    directory: PathBuf,
    blocks: BlockFile,
    replacement: Option<BlockFile>,
    /// Of the last complete entry that the copy has had.
    recorded_end: LogPosition,
    is_end_saved: bool,
    is_partial: bool,
}

impl LogFile {
    /// Opens or creates the file, reads all of it, and makes what it has read durable.
    pub fn open(state_directory: &StateDirectory) -> io::Result<Self> {
        let path = state_directory.path().join(FILE_NAME);
        if !path.try_exists()? {
            write_private_file(&path, &[])?;
        }
        let mut log = Self::load_files(state_directory.path(), OpenOptions::new().read(true).write(true))?;
        log.discard_replacement();
        log.blocks.rewrite_blocks(log.recorded_end.sequence)?;
        sync_directory(&log.directory)?;
        Ok(log)
    }

    /// Like [`Self::open`], for a file that another process may be writing.
    pub fn open_read_only(state_directory: &StateDirectory) -> io::Result<Self> {
        Self::load_files(state_directory.path(), OpenOptions::new().read(true))
    }

    fn load_files(directory: &Path, options: &OpenOptions) -> io::Result<Self> {
        let saved_end = fs::read(directory.join(END_FILE_NAME)).ok().and_then(|bytes| decode_prefix(&bytes));
        let saved_end = saved_end.filter(|end: &LogPosition| end.sequence > 0);
        let blocks = BlockFile::open(&directory.join(FILE_NAME), options)?;
        // Version 0.3.0 records no end.
        let is_intact = blocks.position().sequence > 0 && !blocks.has_trailing_bytes()?;
        let recorded_end = saved_end.unwrap_or(if is_intact { blocks.position() } else { UNKNOWN_END });
        let (is_partial, is_end_saved) = (!blocks.includes_position(recorded_end)?, saved_end.is_some());
        Ok(Self { directory: directory.into(), blocks, replacement: None, recorded_end, is_end_saved, is_partial })
    }

    pub fn position(&self) -> LogPosition {
        self.blocks.position()
    }

    /// Returns whether the copy may lack entries that its holder has confirmed.
    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub fn get_replacement_position(&self) -> Option<LogPosition> {
        self.replacement.as_ref().map(BlockFile::position)
    }

    /// Returns the blocks that follow the first `sequence`, up to [`LogBlock::TRANSFER_SIZE`].
    pub fn read_blocks(&self, sequence: u64) -> io::Result<Vec<Signed<LogBlock>>> {
        self.blocks.read_blocks(sequence)
    }

    /// Saves `transfer` durably. It is of a log that has all the changes of this copy. One that does not continue the
    /// copy goes into the replacement.
    pub fn save_transfer(&mut self, transfer: &LogTransfer) -> io::Result<()> {
        if transfer.previous != self.position() {
            return self.extend_replacement(transfer).inspect_err(|_| self.discard_replacement());
        }
        self.discard_replacement();
        self.create_end_file()?;
        self.blocks.append_blocks(&transfer.blocks)?;
        let last_entry = transfer.blocks.iter().rfind(|block| !block.is_continued);
        match last_entry {
            _ if self.is_partial && transfer.is_last => self.record_completion(),
            Some(block) if !self.is_partial => self.advance_end(block.compute_position()),
            _ => Ok(()),
        }
    }

    /// Keeps the first `sequence` blocks.
    pub fn truncate(&mut self, sequence: u64) -> io::Result<()> {
        self.discard_replacement();
        self.create_end_file()?;
        self.is_partial |= sequence < self.recorded_end.sequence;
        self.blocks.truncate(sequence)
    }

    fn extend_replacement(&mut self, transfer: &LogTransfer) -> io::Result<()> {
        let path = self.directory.join(REPLACEMENT_FILE_NAME);
        let mut replacement = match self.replacement.take_if(|it| it.position() == transfer.previous) {
            Some(replacement) => replacement,
            None if self.blocks.includes_position(transfer.previous)? => {
                self.replacement = None;
                self.blocks.copy_prefix(transfer.previous, &path)?
            }
            // Another replica's reply to the same poll has come first.
            None => return Ok(()),
        };
        replacement.append_blocks(&transfer.blocks)?;
        if !transfer.is_last {
            self.replacement = Some(replacement);
            return Ok(());
        }
        fs::rename(path, self.directory.join(FILE_NAME))?;
        (self.blocks, self.is_partial) = (replacement, true);
        self.record_completion()
    }

    fn discard_replacement(&mut self) {
        self.replacement = None;
        let _ = fs::remove_file(self.directory.join(REPLACEMENT_FILE_NAME));
    }

    /// Runs before the first change, after which the blocks alone no longer show a loss.
    fn create_end_file(&mut self) -> io::Result<()> {
        if self.is_end_saved { Ok(()) } else { self.save_end(self.recorded_end) }
    }

    fn record_completion(&mut self) -> io::Result<()> {
        self.save_end(self.position())?;
        self.is_partial = false;
        Ok(())
    }

    /// It also syncs the directory.
    fn save_end(&mut self, end: LogPosition) -> io::Result<()> {
        write_private_file(&self.directory.join(END_FILE_NAME), &encode(&end))?;
        (self.recorded_end, self.is_end_saved) = (end, true);
        Ok(())
    }

    /// It needs no sync, since a power loss leaves an earlier end of the same log.
    fn advance_end(&mut self, end: LogPosition) -> io::Result<()> {
        (self.recorded_end, self.is_end_saved) = (end, false);
        OpenOptions::new().write(true).open(self.directory.join(END_FILE_NAME))?.write_all(&encode(&end))?;
        self.is_end_saved = true;
        Ok(())
    }
}

/// Makes durable a rename whose process was killed before it could.
fn sync_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { fs::File::open(path)?.sync_all() } else { Ok(()) }
}
