//! A binary Merkle trie, whose hash depends only on the set of its leaves, with proofs of presence and absence.
//!
//! Copies share their nodes, and a change hashes one path again.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Record,
    keys::{compute_hash, compute_sha256},
};

pub(crate) type Hash = [u8; 32];

/// A subtree with at most this many leaves is stored without its inner hashes, at about 70 bytes for each leaf.
const MAX_BUCKET_SIZE: usize = 32;
/// The first byte of each hashed value, so that no value can be taken for one of another kind.
const RECORD_PREFIX: u8 = 0;
const BRANCH_PREFIX: u8 = 1;
const LEAF_PREFIX: u8 = 2;
const LIST_PREFIX: u8 = 3;
/// No table of format 1 begins with the encoding of this, so a head's hash matches only the format that was signed.
const ROOT_CONTEXT: &str = "weir/3 records";
/// The hash of an empty subtree and of an empty list.
pub(crate) const EMPTY_HASH: Hash = [0; 32];

#[derive(Debug, Clone)]
pub(crate) struct Leaf<T = ()> {
    pub path: Hash,
    /// [`EMPTY_HASH`] removes the leaf at `path`.
    pub hash: Hash,
    /// Not hashed.
    pub value: T,
}

impl Leaf {
    pub fn new(version: u64, record: &Record) -> Self {
        let path = compute_record_path((record.kind, record.is_critical), &record.key);
        Self { path, hash: hash_record(version, record), value: () }
    }
}

pub(crate) fn compute_record_path((kind, is_critical): (u16, bool), key: &[u8]) -> Hash {
    compute_hash(&(kind, is_critical, key))
}

pub(crate) fn hash_record(version: u64, record: &Record) -> Hash {
    compute_hash(&(RECORD_PREFIX, version, record))
}

pub(crate) fn hash_list(hashes: &[Hash]) -> Hash {
    if hashes.is_empty() { EMPTY_HASH } else { compute_sha256(&[&[LIST_PREFIX], hashes.as_flattened()].concat()) }
}

fn hash_pair(prefix: u8, first: &Hash, second: &Hash) -> Hash {
    let mut bytes = [prefix; 65];
    bytes[1..33].copy_from_slice(first);
    bytes[33..].copy_from_slice(second);
    compute_sha256(&bytes)
}

fn hash_leaves<T>(leaves: &[Leaf<T>], depth: usize) -> Hash {
    match leaves {
        [] => EMPTY_HASH,
        [leaf] => hash_pair(LEAF_PREFIX, &leaf.path, &leaf.hash),
        _ => {
            let [left, right] = split_leaves(leaves, depth).map(|half| hash_leaves(half, depth + 1));
            hash_pair(BRANCH_PREFIX, &left, &right)
        }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct HashTree<T = ()> {
    hash: Hash,
    node: Node<T>,
}

#[derive(Debug, Clone)]
enum Node<T> {
    /// In the order of their paths.
    Bucket(Arc<[Leaf<T>]>),
    Branch(Arc<[HashTree<T>; 2]>),
}

impl<T: Clone> Default for HashTree<T> {
    fn default() -> Self {
        Self::create_subtree(&[], 0)
    }
}

impl<T: Clone> HashTree<T> {
    pub fn compute_root(&self) -> Hash {
        compute_hash(&(ROOT_CONTEXT, self.hash))
    }

    pub fn get_value(&self, path: &Hash) -> Option<&T> {
        let (mut tree, mut depth) = (self, 0);
        loop {
            match &tree.node {
                Node::Bucket(leaves) => return leaves.iter().find(|leaf| leaf.path == *path).map(|leaf| &leaf.value),
                Node::Branch(children) => (tree, depth) = (&children[get_bit(path, depth)], depth + 1),
            }
        }
    }

    /// Adds `leaves`, whose paths are distinct, in place of those with the same paths.
    pub fn insert_leaves(&mut self, mut leaves: Vec<Leaf<T>>) {
        leaves.sort_unstable_by_key(|leaf| leaf.path);
        *self = self.merge_leaves(&leaves, 0);
    }

    fn merge_leaves(&self, leaves: &[Leaf<T>], depth: usize) -> Self {
        match &self.node {
            _ if leaves.is_empty() => self.clone(),
            // Splitting first avoids a copy of all `leaves`.
            Node::Bucket(held) if leaves.len() > MAX_BUCKET_SIZE => {
                let children = split_leaves(held, depth).map(|half| Self::create_subtree(half, depth + 1));
                Self::create_branch(children).merge_leaves(leaves, depth)
            }
            Node::Bucket(held) => {
                let mut merged = [leaves, held].concat();
                merged.sort_by_key(|leaf| leaf.path);
                merged.dedup_by_key(|leaf| leaf.path);
                merged.retain(|leaf| leaf.hash != EMPTY_HASH);
                Self::create_subtree(&merged, depth)
            }
            Node::Branch(children) => {
                let halves = split_leaves(leaves, depth);
                let children = [0, 1].map(|index| children[index].merge_leaves(halves[index], depth + 1));
                match children.each_ref().map(|child| &child.node) {
                    [Node::Bucket(left), Node::Bucket(right)] if left.len() + right.len() <= MAX_BUCKET_SIZE => {
                        Self::create_subtree(&[&left[..], right].concat(), depth)
                    }
                    _ => Self::create_branch(children),
                }
            }
        }
    }

    fn create_subtree(leaves: &[Leaf<T>], depth: usize) -> Self {
        if leaves.len() <= MAX_BUCKET_SIZE {
            return Self { hash: hash_leaves(leaves, depth), node: Node::Bucket(leaves.into()) };
        }
        Self::create_branch(split_leaves(leaves, depth).map(|half| Self::create_subtree(half, depth + 1)))
    }

    fn create_branch(children: [Self; 2]) -> Self {
        let hash = hash_pair(BRANCH_PREFIX, &children[0].hash, &children[1].hash);
        Self { hash, node: Node::Branch(children.into()) }
    }

    /// Proves the hash, or the absence, of the leaf at each of `paths`.
    pub fn create_proof(&self, mut paths: Vec<Hash>) -> Proof {
        paths.sort_unstable();
        let mut proof = Proof(Vec::new());
        self.append_proof(&paths, 0, &mut proof);
        proof
    }

    fn append_proof(&self, paths: &[Hash], depth: usize, proof: &mut Proof) {
        match &self.node {
            Node::Bucket(leaves) => proof.append_leaves(leaves, paths, depth),
            Node::Branch(_) if paths.is_empty() => proof.0.push(ProofNode::Pruned(self.hash)),
            Node::Branch(children) => {
                proof.0.push(ProofNode::Branch);
                for (child, paths) in children.iter().zip(split_paths(paths, depth)) {
                    child.append_proof(paths, depth + 1, proof);
                }
            }
        }
    }
}

/// The nodes of a trie in preorder, without the subtrees that no proven path enters.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Proof(Vec<ProofNode>);

#[derive(Debug, Clone, Serialize, Deserialize)]
enum ProofNode {
    Empty,
    Branch,
    Leaf { path: Hash, hash: Hash },
    Pruned(Hash),
}

impl Proof {
    fn append_leaves<T>(&mut self, leaves: &[Leaf<T>], paths: &[Hash], depth: usize) {
        match leaves {
            [] => self.0.push(ProofNode::Empty),
            _ if paths.is_empty() => self.0.push(ProofNode::Pruned(hash_leaves(leaves, depth))),
            [leaf] => self.0.push(ProofNode::Leaf { path: leaf.path, hash: leaf.hash }),
            _ => {
                self.0.push(ProofNode::Branch);
                for (leaves, paths) in split_leaves(leaves, depth).into_iter().zip(split_paths(paths, depth)) {
                    self.append_leaves(leaves, paths, depth + 1);
                }
            }
        }
    }

    /// Returns whether the trie with `root` has, at each path of `expected`, a leaf with that hash. [`EMPTY_HASH`]
    /// stands for no leaf.
    pub fn verify(&self, root: &Hash, expected: &BTreeMap<Hash, Hash>) -> bool {
        let (mut nodes, expected) = (self.0.iter(), Vec::from_iter(expected));
        let hash = Self::verify_subtree(&mut nodes, &expected, 0);
        nodes.next().is_none() && hash.is_some_and(|hash| compute_hash(&(ROOT_CONTEXT, hash)) == *root)
    }

    /// Returns the hash of the next subtree of `nodes`, or `None` if it is malformed or does not show `expected`.
    fn verify_subtree(
        nodes: &mut std::slice::Iter<'_, ProofNode>,
        expected: &[(&Hash, &Hash)],
        depth: usize,
    ) -> Option<Hash> {
        match nodes.next()? {
            ProofNode::Empty => expected.iter().all(|(_, hash)| **hash == EMPTY_HASH).then_some(EMPTY_HASH),
            ProofNode::Pruned(hash) => expected.is_empty().then_some(*hash),
            ProofNode::Leaf { path, hash } => expected
                .iter()
                .all(|&(other_path, other_hash)| other_hash == if other_path == path { hash } else { &EMPTY_HASH })
                .then(|| hash_pair(LEAF_PREFIX, path, hash)),
            ProofNode::Branch if depth == 8 * size_of::<Hash>() => None,
            ProofNode::Branch => {
                let (left, right) = expected.split_at(expected.partition_point(|(path, _)| get_bit(path, depth) == 0));
                let left_hash = Self::verify_subtree(nodes, left, depth + 1)?;
                Some(hash_pair(BRANCH_PREFIX, &left_hash, &Self::verify_subtree(nodes, right, depth + 1)?))
            }
        }
    }
}

/// Returns bit number `depth` of `path`, counted from the most significant.
fn get_bit(path: &Hash, depth: usize) -> usize {
    usize::from(path[depth / 8] & (0x80 >> (depth % 8)) != 0)
}

fn split_leaves<T>(leaves: &[Leaf<T>], depth: usize) -> [&[Leaf<T>]; 2] {
    leaves.split_at(leaves.partition_point(|leaf| get_bit(&leaf.path, depth) == 0)).into()
}

fn split_paths(paths: &[Hash], depth: usize) -> [&[Hash]; 2] {
    paths.split_at(paths.partition_point(|path| get_bit(path, depth) == 0)).into()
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

    fn create_tree(leaf_count: u32) -> HashTree {
        let mut tree = HashTree::default();
        tree.insert_leaves((0..leaf_count).map(|index| create_leaf(index, 1)).collect());
        tree
    }

    #[test]
    fn removal_restores_the_root_of_the_smaller_set() {
        let mut tree = create_tree(150);
        for leaf_count in (0..150).rev() {
            tree.insert_leaves(vec![Leaf { hash: EMPTY_HASH, ..create_leaf(leaf_count, 1) }]);
            assert_eq!(tree.compute_root(), create_tree(leaf_count).compute_root(), "leaf_count = {leaf_count}");
        }
    }

    #[test]
    fn proof_shows_only_true_statements_about_its_own_paths() {
        for leaf_count in [0, 1, 2, 33, 500] {
            let tree = create_tree(leaf_count);
            let root = tree.compute_root();
            let get_entry = |index| {
                let leaf = create_leaf(index, 1);
                (leaf.path, if index < leaf_count { leaf.hash } else { EMPTY_HASH })
            };
            for first_index in 0..leaf_count + 3 {
                let expected = BTreeMap::from([first_index, first_index + 1].map(get_entry));
                let proof = tree.create_proof(expected.keys().copied().collect());
                assert!(proof.verify(&root, &expected) && !proof.verify(&[1; 32], &expected));
                for index in [first_index, first_index + 1, leaf_count / 2] {
                    let (path, hash) = get_entry(index);
                    for wrong_hash in [EMPTY_HASH, create_leaf(index, 2).hash].into_iter().filter(|it| *it != hash) {
                        assert!(!proof.verify(&root, &[(path, wrong_hash)].into()), "{leaf_count} {index}");
                    }
                }
            }
        }
        assert!(!Proof(vec![ProofNode::Branch; 100_000]).verify(&EMPTY_HASH, &[(EMPTY_HASH, EMPTY_HASH)].into()));
    }
}
