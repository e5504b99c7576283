//! A client holds the services of its groups, and a relay can neither forge nor omit any.

use proptest::prelude::*;
use weir_directory::*;

use crate::support::*;

const HOSTS: [&str; 6] = ["*.corp", "a.corp", "b.a.corp:81", "10.0.0.0/8", "10.1.128.0/17", "10.1.200.7"];
const DESTINATIONS: [&str; 8] =
    ["a.corp:80", "b.a.corp:81", "b.a.corp", "c.corp:82", "10.1.200.7:80", "10.1.0.1:81", "s1.weir:81", "s2"];

fn create_client() -> Identity {
    create_identity(&create_authority(), "ann", Role::Client)
}

fn create_service(port: u16, groups: Vec<GroupId>) -> Service {
    Service::new(parse_name("york"), port, groups)
}

fn edit_directory(base: &Directory, edit: impl FnOnce(&mut Contents)) -> Directory {
    let mut contents = base.contents().clone();
    edit(&mut contents);
    create_authority().sign_changes(Some(base), &contents, base.version() + 1, NOW, DIRECTORY_EXPIRY)
}

fn set_groups(contents: &mut Contents, groups: Vec<GroupId>) {
    contents.identities.insert(parse_name("ann"), IdentityOverride { minimum_generation: 0, groups: Some(groups) });
}

/// Returns what `relay` sends to the client that holds `view`.
fn encode_update(relay: &Directory, view: &Directory) -> Vec<u8> {
    let selection =
        relay.select_services(create_client().credential(), view.version(), view.get_held_groups().unwrap());
    encode(&relay.create_client_update(view.version(), selection.as_ref()))
}

fn apply_bytes(view: &Directory, bytes: &[u8]) -> Option<Directory> {
    view.apply_relay_update(&create_client(), decode(bytes)?).ok()
}

fn list_services(directory: &Directory) -> Vec<(&Name, &Service)> {
    directory.contents().services.iter().collect()
}

fn flip_each_bit(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * bytes.len()).map(|index| {
        let mut altered = bytes.to_vec();
        altered[index / 8] ^= 1 << (index % 8);
        altered
    })
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

#[derive(Debug, Clone)]
enum Edit {
    SetService { index: u8, port: u16, groups: Vec<u32>, hosts: Vec<usize> },
    RemoveService(u8),
    SetGroups(Vec<u32>),
    SetUserId(Option<u32>),
}

fn create_edit_strategy() -> impl Strategy<Value = Edit> {
    let groups = || prop::collection::vec(1..5u32, 0..3);
    prop_oneof![
        6 => (0..20u8, 80..83u16, groups(), prop::collection::vec(0..HOSTS.len(), 0..3))
            .prop_map(|(index, port, groups, hosts)| Edit::SetService { index, port, groups, hosts }),
        2 => (0..20u8).prop_map(Edit::RemoveService),
        1 => groups().prop_map(Edit::SetGroups),
        1 => prop::option::of(4..5u32).prop_map(Edit::SetUserId),
    ]
}

fn apply_edit(contents: &mut Contents, edit: Edit) {
    let convert_groups = |ids: Vec<u32>| ids.into_iter().map(GroupId).collect();
    match edit {
        Edit::SetService { index, port, groups, hosts } => {
            let hosts = hosts.into_iter().map(|index| HOSTS[index].parse().unwrap()).collect();
            let service = Service { hosts, ..create_service(port, convert_groups(groups)) };
            contents.services.insert(parse_name(&format!("s{index}")), service);
        }
        Edit::RemoveService(index) => contents.services.remove(&parse_name(&format!("s{index}"))),
        Edit::SetGroups(groups) => set_groups(contents, convert_groups(groups)),
        Edit::SetUserId(Some(id)) => contents.users.insert(parse_name("ann"), GroupId(id)),
        Edit::SetUserId(None) => contents.users.remove(&parse_name("ann")),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..create_proptest_config() })]

    #[test]
    fn view_has_the_allowed_services_and_resolves_like_the_whole_directory_after_a_lookup(
        steps in prop::collection::vec((create_edit_strategy(), any::<bool>(), 0..DESTINATIONS.len()), 1..60),
    ) {
        let mut controller = sign_contents(&create_authority(), create_contents(), 1);
        let mut relay = apply_update(None, Scope::Full, controller.create_update(0, Scope::Full)).unwrap();
        let mut view = relay.create_client_view(&[FIELD]).unwrap();
        for (edit, is_online, destination_index) in steps {
            controller = edit_directory(&controller, |contents| apply_edit(contents, edit));
            if !is_online {
                continue;
            }
            let update = controller.create_update(relay.version(), Scope::Full);
            relay = apply_update(Some(&relay), Scope::Full, update).unwrap();
            let previous = view.clone();
            view = apply_bytes(&view, &encode_update(&relay, &view)).unwrap();
            let groups = relay.get_policy_groups(create_client().credential()).to_vec();
            let (mut actual, mut expected) = (list_services(&view), list_services(&relay));
            actual.retain(|(name, _)| view.is_service_subscribed(name));
            expected.retain(|(name, _)| relay.authorize(&groups, name.as_str()).is_ok());
            prop_assert_eq!(&actual, &expected);
            let saved = apply_update(None, Scope::Public, view.create_saved_update(None)).unwrap();
            prop_assert_eq!(list_services(&saved), expected);
            let base = apply_update(None, Scope::Public, previous.create_saved_update(None)).unwrap();
            let loaded = apply_update(Some(&base), Scope::Public, view.create_saved_update(Some(&previous))).unwrap();
            prop_assert_eq!(loaded.contents(), saved.contents());

            let destination: Destination = DESTINATIONS[destination_index].parse().unwrap();
            let lookup = relay.create_lookup(&ServiceKey::list_for_destination(&destination));
            view = view.apply_lookup(lookup).unwrap().unwrap_or(view);
            prop_assert_eq!(view.find_host(&destination), relay.find_host(&destination));
            let authorize = |it: &Directory| Some(it.authorize(&groups, it.resolve_destination(&destination)?.as_str()).cloned());
            prop_assert_eq!(authorize(&view), authorize(&relay));
        }
    }
}

#[test]
fn update_names_no_other_service_and_its_size_does_not_follow_their_number() {
    let base = sign_contents(&create_authority(), create_contents(), 1);
    let view = base.create_client_view(&[FIELD]).unwrap();
    for service_count in [1, 3000] {
        let names = (0..service_count).map(|index| parse_name(&format!("hidden-{index}")));
        let add_services =
            |it: &mut Contents| names.for_each(|name| it.services.insert(name, create_service(1, vec![OPS])));
        let bytes = encode_update(&edit_directory(&base, add_services), &view);
        assert!(bytes.len() < 900 && !contains_text(&bytes, "hidden"), "{} bytes", bytes.len());
        assert_eq!(list_services(&apply_bytes(&view, &bytes).unwrap()), list_services(&view));
    }
}

#[test]
fn delta_repeats_no_unchanged_service_unless_it_shares_a_stale_bucket() {
    let mut contents = create_contents();
    let add_services = |contents: &mut Contents, prefix: &str, group| {
        let names = (0..2000).map(|index| parse_name(&format!("{prefix}-{index}")));
        names.for_each(|name| contents.services.insert(name, create_service(1, vec![group])));
    };
    add_services(&mut contents, "own", FIELD);
    let base = sign_contents(&create_authority(), contents, 1);
    let view = base.create_client_view(&[FIELD]).unwrap();
    let next = edit_directory(&base, |contents| contents.services.remove(&parse_name("own-7")));
    let bytes = encode_update(&next, &view);
    assert!(bytes.len() < 900, "{} bytes", bytes.len());
    assert_eq!(list_services(&apply_bytes(&view, &bytes).unwrap()).len(), 2000);
    let bytes = encode_update(&edit_directory(&next, |contents| add_services(contents, "hidden", OPS)), &view);
    assert!(bytes.len() < 12_000 && contains_text(&bytes, "own-"), "{} bytes", bytes.len());
    assert_eq!(list_services(&apply_bytes(&view, &bytes).unwrap()).len(), 2000);
}

#[test]
fn no_altered_update_changes_the_services_or_the_groups() {
    let base = sign_contents(&create_authority(), create_contents(), 1);
    let view = base.create_client_view(&[FIELD]).unwrap();
    let next = edit_directory(&base, |contents| {
        set_groups(contents, vec![FIELD, OPS]);
        contents.services.remove(&parse_name("tickets"));
    });
    let (bytes, expected) = (encode_update(&next, &view), next.create_client_view(&[FIELD, OPS]).unwrap());
    assert!(apply_bytes(&view, &bytes).is_some());
    for accepted in flip_each_bit(&bytes).filter_map(|altered| apply_bytes(&view, &altered)) {
        assert_eq!(
            (accepted.contents(), accepted.get_held_groups()),
            (expected.contents(), expected.get_held_groups())
        );
    }
    let get_error = |selection: Option<&Selection>| {
        view.apply_relay_update(&create_client(), next.create_client_update(1, selection)).unwrap_err()
    };
    assert_eq!(get_error(None), DirectoryError::MissingServices);
    assert_eq!(get_error(Some(&Selection::from_groups(&[]))), DirectoryError::UnprovenGroups);
    let other_client = create_identity(&create_authority(), "moved", Role::Client);
    assert_eq!(
        get_error(next.select_services(other_client.credential(), 1, &[]).as_ref()),
        DirectoryError::UnprovenGroups
    );
}

#[test]
fn no_altered_or_outdated_lookup_hides_or_changes_a_service() {
    let base = sign_contents(&create_authority(), create_contents(), 1);
    let relay =
        edit_directory(&base, |contents| contents.services.insert(parse_name("new"), create_service(1, vec![OPS])));
    let (view, key) = (relay.create_client_view(&[FIELD]).unwrap(), ServiceKey::from_name("new"));
    assert_eq!(view.apply_lookup(base.create_lookup(&[key])).unwrap_err(), DirectoryError::HashMismatch);
    let expected = view.apply_lookup(relay.create_lookup(&[key])).unwrap().unwrap();
    assert_eq!(expected.authorize(&[FIELD], "new"), Err(AccessError::Denied));
    assert!(expected.is_newer_than(&view) && !expected.is_service_subscribed(&parse_name("new")));
    for altered in flip_each_bit(&encode(&relay.create_lookup(&[key]))) {
        if let Some(Ok(Some(accepted))) = decode(&altered).map(|lookup| view.apply_lookup(lookup)) {
            let expected = if accepted.has_key(&key) { &expected } else { &view };
            assert_eq!(accepted.contents(), expected.contents());
        }
    }
    let next = edit_directory(&relay, |contents| contents.services.remove(&parse_name("new")));
    let updated = apply_bytes(&expected, &encode_update(&next, &expected)).unwrap();
    assert_eq!((updated.has_key(&key), list_services(&updated)), (false, list_services(&view)));
}

#[test]
fn view_of_other_groups_is_replaced_at_the_same_version_and_saved() {
    let relay = sign_contents(&create_authority(), create_contents(), 1);
    let view = relay.create_client_view(&[OPS]).unwrap();
    assert!(view.is_behind(1, &[FIELD]));
    let replaced = apply_bytes(&view, &encode_update(&relay, &view)).unwrap();
    assert!(replaced.is_newer_than(&view) && !replaced.is_behind(1, &[FIELD]));
    let root = tempfile::tempdir().unwrap();
    let state_directory = StateDirectory::new(root.path());
    let mut writer = DirectoryWriter::new(state_directory.clone(), Role::Client);
    [&view, &replaced].into_iter().for_each(|directory| writer.save_directory(directory).unwrap());
    let loaded = state_directory.load_directory(&create_client()).unwrap().unwrap();
    assert_eq!(Vec::from_iter(list_services(&loaded).iter().map(|(name, _)| name.as_str())), ["tickets"]);
}
