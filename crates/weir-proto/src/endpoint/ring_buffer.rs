//! A byte queue whose free space a socket can be read into, which `VecDeque` does not allow.

#[derive(Debug, Default)]
pub(super) struct RingBuffer {
    bytes: Box<[u8]>,
    start: usize,
    length: usize,
}

impl RingBuffer {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn capacity(&self) -> usize {
        self.bytes.len()
    }

    /// The contiguous free space after the last byte. [`Self::commit`] appends what was written to it.
    pub fn get_free_space(&mut self) -> &mut [u8] {
        let (end, free_size) = (self.wrap_index(self.length), self.bytes.len() - self.length);
        let after_end = &mut self.bytes[end..];
        let size = after_end.len().min(free_size);
        &mut after_end[..size]
    }

    /// Copies `data` to the free space, for [`Self::commit`]. Grows in steps of a quarter, as far as `max_capacity`
    /// allows.
    pub fn stage(&mut self, data: &[u8], max_capacity: usize) {
        if self.bytes.len() - self.length < data.len() {
            let capacity = (self.length + self.length / 4).min(max_capacity).max(self.length + data.len());
            return self.reallocate(capacity, data);
        }
        let free_space = self.get_free_space();
        let (first, second) = data.split_at(data.len().min(free_space.len()));
        free_space[..first.len()].copy_from_slice(first);
        self.bytes[..second.len()].copy_from_slice(second);
    }

    pub fn commit(&mut self, byte_count: usize) {
        assert!(byte_count <= self.bytes.len() - self.length, "byte_count {byte_count} exceeds the free space");
        self.length += byte_count;
    }

    /// Returns `size` bytes from `offset` on, in two parts.
    pub fn get_range(&self, offset: usize, size: usize) -> [&[u8]; 2] {
        assert!(offset + size <= self.length, "offset {offset} is too close to the end for size {size}");
        let after_offset = &self.bytes[self.wrap_index(offset)..];
        let first_size = size.min(after_offset.len());
        [&after_offset[..first_size], &self.bytes[..size - first_size]]
    }

    pub fn remove_front(&mut self, byte_count: usize) {
        self.length -= byte_count;
        self.start = if self.length == 0 { 0 } else { self.wrap_index(byte_count) };
    }

    /// Frees the capacity beyond twice the length.
    pub fn trim(&mut self) {
        if self.bytes.len() > 2 * self.length {
            self.reallocate(2 * self.length, &[]);
        }
    }

    fn wrap_index(&self, offset: usize) -> usize {
        let index = self.start + offset;
        index.checked_sub(self.bytes.len()).unwrap_or(index)
    }

    /// The free space starts with `staged_data`.
    fn reallocate(&mut self, capacity: usize, staged_data: &[u8]) {
        let mut bytes = Vec::with_capacity(capacity);
        self.get_range(0, self.length).into_iter().chain([staged_data]).for_each(|part| bytes.extend_from_slice(part));
        bytes.resize(capacity, 0);
        (self.bytes, self.start) = (bytes.into(), 0);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(crate::create_property_config(300))]

        #[test]
        fn contents_match_a_vector_after_every_operation(steps in vec((0..5, vec(any::<u8>(), 0..40)), 1..100)) {
            let (mut buffer, mut expected) = (RingBuffer::default(), Vec::<u8>::new());
            for (operation, data) in steps {
                let offset = data.len().min(expected.len());
                match operation {
                    0 => {
                        buffer.stage(&data, usize::MAX);
                        buffer.commit(data.len());
                        expected.extend(data);
                    }
                    1 => {
                        let free_space = buffer.get_free_space();
                        let data = &data[..data.len().min(free_space.len())];
                        free_space[..data.len()].copy_from_slice(data);
                        buffer.commit(data.len());
                        expected.extend(data);
                    }
                    2 => buffer.trim(),
                    _ => {
                        buffer.remove_front(offset);
                        expected.drain(..offset);
                    }
                }
                for offset in [0, offset.min(expected.len())] {
                    let actual = buffer.get_range(offset, buffer.len() - offset).concat();
                    prop_assert_eq!(&actual, &expected[offset..]);
                }
            }
        }
    }
}
