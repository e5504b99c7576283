//! A queue whose first item is stored inline. Most of a relay's queues never hold a second, and each heap buffer on a
//! keystroke's path is a cache miss.

use std::collections::VecDeque;

#[derive(Debug)]
pub(crate) struct SmallQueue<T> {
    /// `None` only if the queue is empty.
    first: Option<T>,
    #[expect(clippy::box_collection, reason = "it keeps a queue that has never grown at a third of the size")]
    others: Option<Box<VecDeque<T>>>,
    /// The length of `others`, so that a short queue does not load it.
    other_count: u32,
}

impl<T> Default for SmallQueue<T> {
    fn default() -> Self {
        Self { first: None, others: None, other_count: 0 }
    }
}

impl<T> SmallQueue<T> {
    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.other_count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn front(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn second(&self) -> Option<&T> {
        self.others.as_ref().filter(|_| self.other_count > 0)?.front()
    }

    pub fn push_back(&mut self, item: T) {
        if self.first.is_none() {
            self.first = Some(item);
        } else {
            self.others.get_or_insert_default().push_back(item);
            self.other_count += 1;
        }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let second = self.others.as_mut().filter(|_| self.other_count > 0).and_then(|others| others.pop_front());
        self.other_count = self.other_count.saturating_sub(1);
        std::mem::replace(&mut self.first, second)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        for _ in 0..self.len() {
            self.pop_front().filter(&is_kept).into_iter().for_each(|item| self.push_back(item));
        }
    }

    /// Returns whether the queue still has a heap buffer.
    pub fn release_unused_capacity(&mut self) -> bool {
        self.others.take_if(|others| others.is_empty());
        self.others.iter_mut().for_each(|others| others.shrink_to(2 * others.len()));
        self.others.is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(crate::create_property_config(200))]

        #[test]
        fn it_behaves_like_a_deque(steps in vec((0..8u8, any::<u8>()), 0..200)) {
            let (mut queue, mut expected) = (SmallQueue::default(), VecDeque::new());
            for (operation, item) in steps {
                match operation {
                    0..4 => _ = (queue.push_back(item), expected.push_back(item)),
                    4 | 5 => prop_assert_eq!(queue.pop_front(), expected.pop_front()),
                    6 => _ = (queue.retain(|it| *it > item / 2), expected.retain(|it| *it > item / 2)),
                    _ => prop_assert_eq!(queue.release_unused_capacity(), expected.len() > 1),
                }
                prop_assert_eq!((queue.len(), queue.is_empty()), (expected.len(), expected.is_empty()));
                prop_assert_eq!([queue.front(), queue.second()], [expected.front(), expected.get(1)]);
            }
        }
    }
}
