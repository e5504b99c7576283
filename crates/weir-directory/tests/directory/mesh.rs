use std::collections::BTreeSet;

use proptest::prelude::*;
use weir_directory::*;

use crate::support::*;

/// Returns the directory, and each relay with its region.
fn create_network(region_sizes: &[usize]) -> (Directory, Vec<(Name, Name)>) {
    let keys = create_contents().relays.get("relay-0").unwrap().keys;
    let (mut contents, mut relays) = (Contents::default(), Vec::new());
    for (region_index, &size) in region_sizes.iter().enumerate() {
        let region = parse_name(&format!("region-{region_index}"));
        for index in 0..size {
            let name = parse_name(&format!("relay-{region_index}-{index}"));
            contents.relays.insert(name.clone(), Relay { region: region.clone(), addresses: Vec::new(), keys });
            relays.push((name, region.clone()));
        }
    }
    (sign_contents(&create_authority(), contents, 1), relays)
}

fn is_adjacent(mesh: &Mesh, first: &Name, second: &Name) -> bool {
    mesh.get_placement(first).unwrap().is_adjacent(&mesh.get_placement(second).unwrap())
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn relays_are_adjacent_within_a_region_and_to_their_peers(sizes in prop::collection::vec(1..16usize, 1..4)) {
        let (directory, relays) = create_network(&sizes);
        let mesh = directory.mesh();
        let is_peer = |relay, peer: &Name, region| mesh.select_peers(relay, region).any(|it| it == peer);
        for (first, first_region) in &relays {
            for (second, region) in &relays {
                let expected =
                    first_region == region || is_peer(first, second, region) || is_peer(second, first, first_region);
                prop_assert_eq!(is_adjacent(mesh, first, second), expected);
            }
            for (region, &size) in mesh.regions().zip(&sizes) {
                let peer_count = mesh.select_peers(first, region).collect::<BTreeSet<_>>().len();
                prop_assert_eq!(peer_count, size.min(6) - usize::from(region == first_region));
            }
            let successors: BTreeSet<_> = mesh.select_successors(first).chain([first]).collect();
            prop_assert_eq!(successors.len(), relays.len());
        }
    }
}

#[test]
fn a_relay_is_adjacent_to_a_sixth_of_1000_relays_on_average() {
    let (directory, relays) = create_network(&[84; 12]);
    let count_adjacent = |(relay, _): &(Name, Name)| {
        relays.iter().filter(|(other, _)| is_adjacent(directory.mesh(), relay, other)).count()
    };
    let sample = relays.iter().step_by(10);
    let mean = sample.clone().map(count_adjacent).sum::<usize>() / sample.count();
    assert!((84 + 11 * 6..=180).contains(&mean), "a relay is adjacent to {mean} others");
}

#[test]
fn a_new_relay_displaces_at_most_one_random_choice() {
    let ((before, relays), (after, _)) = (create_network(&[30]), create_network(&[31]));
    for (relay, _) in &relays {
        let [before, after] = [&before, &after].map(|directory| directory.mesh().select_random_relays(relay, 4));
        assert!(!before.contains(relay) && before[..3].iter().all(|name| after.contains(name)));
    }
}
