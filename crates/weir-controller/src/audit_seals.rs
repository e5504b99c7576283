//! Checks the audit entries of version 0.1.0, which have no tag, against what later releases stored about them.

use std::collections::BTreeMap;

use aws_lc_rs::hmac;
use weir_directory::{Contents, encode};

/// The tags of those entries by sequence number, as a later release computed them.
pub(crate) type Seals = BTreeMap<u64, i64>;

/// Returns the entries of `current` that are unchanged since an upgrade. `stored` are the replicas' seals. A replica on a
/// new disk may have computed its own after an edit, so the checkpoints in `contents` decide which of them count.
pub(crate) fn select_sealed(mut current: Seals, mut stored: Vec<Seals>, contents: &Contents, key: &hmac::Key) -> Seals {
    let bounds = contents.list_checkpoint_bounds();
    let get_end = |seals: &Seals| seals.keys().next_back().map_or(1, |sequence| sequence.saturating_add(1));
    let find_authenticated_end = |seals: &Seals| {
        let (mut context, mut end) = (hmac::Context::with_key(key), 1);
        for seal @ (sequence, _) in seals {
            context.update(&encode(&seal));
            let bound = sequence.saturating_add(1);
            if bounds.contains(&bound) && contents.has_checkpoint(context.clone().sign().as_ref()) {
                end = bound;
            }
        }
        end
    };
    let end = find_authenticated_end(&current);
    // No checkpoint covers the end of a backup from before the upgrade that lies between two of them.
    let is_uncovered = bounds.range(end + 1..).next().map_or(bounds.is_empty(), |bound| *bound > get_end(&current));
    if !(is_uncovered && stored.is_empty()) {
        stored.retain(|seals| is_uncovered || find_authenticated_end(seals) == get_end(seals));
        current.retain(|sequence, tag| *sequence < end || stored.iter().any(|seals| seals.get(sequence) == Some(tag)));
    }
    current
}
