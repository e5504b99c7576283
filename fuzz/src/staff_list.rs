//! A staff list must read the same with other line endings, and no stray quotes in a note may lose or change a row.

use weir_controller::admin::{
    api::Invitee,
    staff_list::{ColumnOptions, StaffList},
};

/// Returns the invitees of a list that has no error.
fn read_invitees(text: &str) -> Option<Vec<Invitee>> {
    let roster = StaffList::parse(text, &ColumnOptions::default(), &[]).ok()?.roster;
    let line_count = text.split(['\r', '\n']).count() as u64;
    assert!(roster.errors.iter().all(|error| (1..=line_count).contains(&error.line)));
    roster.errors.is_empty().then_some(roster.invitees)
}

pub fn run_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input).replace('\r', "");
    assert_eq!(read_invitees(&text), read_invitees(&text.replace('\n', "\r\n")));

    // Each line of the input becomes the unescaped note of one row.
    let notes: Vec<_> = text.split('\n').collect();
    let rows = notes.iter().enumerate().map(|(index, note)| format!("user-{index},group-{index},{note}\n"));
    let Some(invitees) = read_invitees(&format!("user,groups,note\n{}", rows.collect::<String>())) else { return };
    let actual = invitees.iter().map(|it| (it.name.to_string(), it.groups.iter().map(ToString::to_string).collect()));
    let expected = (0..notes.len()).map(|index| (format!("user-{index}"), vec![format!("group-{index}")]));
    assert_eq!(actual.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "name,groups\nada,field ops\nbo,\nTotal,2\n",
        "Staff;;\n\nE-mail;Group 1;Status\nada@example.com;field;Active\nbo@example.com;it;Suspended\n",
        "user\tgroups\tenabled\taddress\nada\tfield\ttrue\t\"1 High St\nYork\"\n",
        "\"away\nnew\n\"\n3.5\" disk",
    ];
    texts.map(Vec::from).into()
}
