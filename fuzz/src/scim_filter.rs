//! The input is a SCIM filter or attribute path.

use weir_controller::scim::filter::{Filter, Operator, Path};

const USER: &str =
    r#"{"userName":"Ada","active":true,"name":{"givenName":"A"},"emails":[{"type":"work","value":"a@b"}]}"#;

pub fn run_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = Path::parse(&text);
    let (Ok(filter), user) = (Filter::parse(&text), USER.parse().unwrap()) else { return };
    let is_match = filter.matches(&user);
    // It fails only at the limits on length and nesting.
    if let Ok(negation) = Filter::parse(&format!("not ({text})")) {
        assert_ne!(negation.matches(&user), is_match);
    }
    // An index finds candidates by these.
    for (path, value) in filter.list_equalities().into_iter().filter(|_| is_match) {
        assert!(Filter::Compare(path.clone(), Operator::Equal, value.clone()).matches(&user));
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let filters = [
        r#"userName eq "ada" and active eq true"#,
        r#"emails[type eq "work" and value co "\u0040"].value ew "b""#,
        r#"not (name.givenName pr) or (urn:ietf:params:scim:schemas:core:2.0:User:userName ge "a")"#,
        r#"members[value eq "1"]"#,
    ];
    filters.map(Vec::from).into()
}
