//! A Merkle trie of records, whose shape depends only on the set that it holds.
//!
//! The SHA-256 of a record's kind and key is its path. Copies share their nodes, and a change hashes one path again.

use std::sync::Arc;

use crate::{
    Record,
    keys::{compute_hash, compute_sha256},
};

/// A subtree with more leaves than this is a branch. Buckets keep the tree at about 70 bytes for each record.
const MAX_BUCKET_SIZE: usize = 32;
/// The first byte of each hashed value, so that no value can be taken for one of another kind.
const LEAF_PREFIX: u8 = 0;
const BRANCH_PREFIX: u8 = 1;
const BUCKET_PREFIX: u8 = 2;
/// No table of format 1 begins with the encoding of this, so a head's hash matches only the format that was signed.
const ROOT_CONTEXT: &str = "weir/3 records";

#[derive(Debug, Clone, Copy)]
pub(crate) struct Leaf {
    path: [u8; 32],
    hash: [u8; 32],
}

impl Leaf {
    pub fn new(version: u64, record: &Record) -> Self {
        let path = compute_hash(&(record.kind, record.is_critical, &record.key));
        Self { path, hash: compute_hash(&(LEAF_PREFIX, version, record)) }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct HashTree {
    hash: [u8; 32],
    node: Node,
}

#[derive(Debug, Clone)]
enum Node {
    /// In the order of their paths.
    Bucket(Arc<[Leaf]>),
    Branch(Arc<[HashTree; 2]>),
}

impl Default for HashTree {
    fn default() -> Self {
        Self::create_bucket(&[])
    }
}

impl HashTree {
    pub fn compute_root(&self) -> [u8; 32] {
        compute_hash(&(ROOT_CONTEXT, self.hash))
    }

    /// Adds `leaves`, whose paths are distinct, in place of those with the same paths.
    pub fn insert_leaves(&mut self, mut leaves: Vec<Leaf>) {
        leaves.sort_unstable_by_key(|leaf| leaf.path);
        *self = self.merge_leaves(&leaves, 0);
    }

    fn merge_leaves(&self, leaves: &[Leaf], depth: usize) -> Self {
        match &self.node {
            _ if leaves.is_empty() => self.clone(),
            Node::Bucket(held) => {
                let mut merged = [leaves, held].concat();
                merged.sort_by_key(|leaf| leaf.path);
                merged.dedup_by_key(|leaf| leaf.path);
                Self::create_subtree(&merged, depth)
            }
            Node::Branch(children) => {
                let halves = split_leaves(leaves, depth);
                Self::create_branch([0, 1].map(|index| children[index].merge_leaves(halves[index], depth + 1)))
            }
        }
    }

    fn create_subtree(leaves: &[Leaf], depth: usize) -> Self {
        if leaves.len() <= MAX_BUCKET_SIZE {
            return Self::create_bucket(leaves);
        }
        Self::create_branch(split_leaves(leaves, depth).map(|half| Self::create_subtree(half, depth + 1)))
    }

    fn create_bucket(leaves: &[Leaf]) -> Self {
        let mut bytes = vec![BUCKET_PREFIX];
        leaves.iter().for_each(|leaf| bytes.extend_from_slice(&leaf.hash));
        Self { hash: compute_sha256(&bytes), node: Node::Bucket(leaves.into()) }
    }

    fn create_branch(children: [Self; 2]) -> Self {
        let hash = compute_hash(&(BRANCH_PREFIX, children[0].hash, children[1].hash));
        Self { hash, node: Node::Branch(children.into()) }
    }
}

/// Splits sorted `leaves` by bit number `depth` of their paths, counted from the most significant.
fn split_leaves(leaves: &[Leaf], depth: usize) -> [&[Leaf]; 2] {
    leaves.split_at(leaves.partition_point(|leaf| leaf.path[depth / 8] & (0x80 >> (depth % 8)) == 0)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_leaf(index: u32, version: u64) -> Leaf {
        Leaf::new(version, &Record { kind: 1, is_critical: true, key: index.to_be_bytes().into(), value: None })
    }

    /// Counts the nodes of `tree` that it does not share with `base`.
    fn count_new_nodes(tree: &HashTree, base: &HashTree) -> usize {
        match (&tree.node, &base.node) {
            (Node::Bucket(new), Node::Bucket(old)) if Arc::ptr_eq(new, old) => 0,
            (Node::Branch(new), Node::Branch(old)) if Arc::ptr_eq(new, old) => 0,
            (Node::Branch(new), Node::Branch(old)) => {
                1 + count_new_nodes(&new[0], &old[0]) + count_new_nodes(&new[1], &old[1])
            }
            _ => 1,
        }
    }

    #[test]
    fn root_depends_on_the_leaves_and_not_on_their_history() {
        let (mut incremental, mut roots) = (HashTree::default(), std::collections::HashSet::new());
        for leaf_count in 1..300 {
            incremental.insert_leaves(vec![create_leaf(leaf_count - 1, 1)]);
            assert!(roots.insert(incremental.compute_root()));
            incremental.insert_leaves(vec![create_leaf(leaf_count - 1, 2)]);
            assert!(roots.insert(incremental.compute_root()));
            let mut whole = HashTree::default();
            whole.insert_leaves((0..leaf_count).map(|index| create_leaf(index, 2)).collect());
            assert_eq!(incremental.compute_root(), whole.compute_root(), "leaf_count = {leaf_count}");
        }
    }

    #[test]
    fn a_change_replaces_only_the_nodes_of_one_path() {
        let mut base = HashTree::default();
        base.insert_leaves((0..20_000).map(|index| create_leaf(index, 1)).collect());
        let mut tree = base.clone();
        tree.insert_leaves(vec![create_leaf(7, 2)]);
        assert!((9..=13).contains(&count_new_nodes(&tree, &base)), "{}", count_new_nodes(&tree, &base));
    }
}
