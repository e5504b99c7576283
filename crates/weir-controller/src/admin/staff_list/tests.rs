use clap::Parser;

use super::*;
use crate::identities::join_names;

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    columns: ColumnOptions,
    #[arg(long)]
    group: Vec<Name>,
}

/// `known` is the only current technician.
fn read_list(text: &str, arguments: &[&str]) -> Result<Vec<String>, String> {
    let CommandLine { columns, group } = CommandLine::parse_from([&["sync"], arguments].concat());
    let mut list = StaffList::parse(text, &columns, &group).map_err(|error| error.to_string())?;
    list.check_titles_and_footers(&HashMap::from([("known".parse().unwrap(), Kind::Technician)]));
    list.roster.errors.iter().min_by_key(|error| error.line).map_or(Ok(()), |error| Err(error.to_string()))?;
    Ok(list.roster.invitees.iter().map(|it| format!("{}: {}", it.name, join_names(&it.groups))).collect())
}

fn assert_refused(arguments: &[&str], cases: &[(&str, &str)]) {
    for (text, expected) in cases {
        let result = read_list(text, arguments);
        assert!(result.as_ref().is_err_and(|error| error.starts_with(expected)), "{text:?}: {result:?}");
    }
}

#[test]
fn ordinary_files_give_the_same_list() {
    for text in [
        "name,groups\nada,field ops\nbo,it\n",
        "\u{feff}Name;Groups\r\nAda;Field, Ops\r\n;\r\n\r\nBO;it\r\n;;;\r\n",
        "name\tgroups\rada\tfield;ops\rbo\tit",
        "user | groups\nada | field ops\nbo | it\n",
        "Technicians 2027,,\n\n,Groups , E-mail\n,\"field,\nops\", ada \n,it,bo\n",
        "Technician, north;\nUser:;jsmith\nRole:;Technician\nEmail;Groups\nada;field ops\nbo;it\n",
        "sep=;\nuser;phone;group 1;group 2\nada;\"1;2\";field;ops\nbo;;;it\n",
        "person,user,groups\n\"Byron, Ada\",ada,field ops\n\", Bo\",bo,it\n",
        "person, user, groups, role\nAda, ada, field ops, Technician\nBo, bo, it, User\n",
        "id,user,groups,address,country,phone\n1,ada,field ops,\"1 High St\nYork\",UK,123\n2,bo,it,,,\n",
        "ID,\"Cost\ncentre\",Email,Groups\n1,a,ada,field ops\n2,b,bo,it\n",
        "address,user,groups,phone\n\"1 High St\nYork\",ada,field ops,1\n,bo,it,\n",
        "name,groups,note\nada,field ops,\"The \"\"Mill\"\"\"\nbo,it,3.5\" disk\n",
        ",user,groups,\n0,ada,field ops,\n1,bo,it,\n",
        "user,email,groups,State,Last active\nada,ADA,field ops,NY,today\nbo,bo,it,CA,never\n",
        "user,groups,Days left,Contract,Active (Y/N)\nada,field ops,12,Full-time,Y\nbo,it,0,Agency,Y\n",
        "user,groups,accountEnabled,DirSyncEnabled\nada,field ops,True,True\nbo,it,True,False\n",
        "\u{feff}user,groups\nada,field ops\n\u{feff}User,Groups\nbo,it\n",
        "user,groups\nada,field ops\nuser,groups\nbo,it\nSubtotal,1\n,Totals\nGrand total: 2\n",
    ] {
        assert_eq!(read_list(text, &[]), Ok(vec!["ada: field ops".into(), "bo: it".into()]), "{text:?}");
    }
}

#[test]
fn rows_that_do_not_match_the_header_are_refused() {
    assert_refused(
        &[],
        &[
            ("ada,field\n", "line 1: expected a CSV header"),
            ("\nname,team\nada,field\n", "line 2: the header has no `groups` column"),
            ("name,groups\r\n\r\n\r\nAda Byron,field\r\n", "line 4: invalid name \"Ada Byron\""),
            ("name,groups\nada,field\n,field\n", "line 3: invalid name \"\""),
            ("name,groups\n\"ada\n\",field\n", "line 2: the name \"ada\\n\" has a line break"),
            ("user,groups\n1.23457E+11,field\n", "line 2: \"1.23457e+11\" is a number that a spreadsheet has rounded"),
            (
                "name,groups\nada,field,ops\n",
                "line 2: the row's field count is 3, and that of the header on line 1 is 2",
            ),
            ("name,groups\nada,field\nbo\n", "line 3: the row's field count is 1"),
            ("groups,person,user,phone\nit,Ng, Bo,bng,\n", "line 2: the row's field count is 5"),
            ("a,b,name,groups\n\",\",bo,field\n", "line 2: the row's field count is 3"),
            ("groups,person,user,phone\nit,Li, Cy,bo\n", "line 2: the name \" Cy\" starts with a space"),
            ("user,groups,\nada,field,ops\n", "line 2: \"ops\" is in column 3, which has no title"),
            ("user,groups,a,b\nada,field,User,Group\nbo,it,cy,it\n", "line 2: this row is a second header"),
            ("ada,field\nuser,groups\nzoe,field\n", "line 1: the row of \"ada\" is above the header"),
            ("known,it\nuser,groups\nzoe,field\n", "line 1: the row of \"known\" is above the header"),
        ],
    );
    assert_refused(&["--group=it"], &[("User,jsmith\nID,Email\n1001,ada\n", "line 2: this row is a second header")]);
}

#[test]
fn job_title_below_an_unknown_header_is_no_header() {
    let text = "login,role\ncy,Lead\nada,Technician\nbo,Lead\n";
    for arguments in [&["--group=it"][..], &["--group=it", "--name-column=1"]] {
        assert_refused(arguments, &[(text, "line 3: this row or line 1 could be the header")]);
    }
    assert_eq!(read_list(text, &["--group=it", "--name-column=login"]).unwrap().len(), 3);
    for title in ["Staff list,", "Exported:,2027-01-09"] {
        assert_eq!(read_list(&format!("{title}\nTechnician,Van\nada,1\n"), &["--group=it"]).unwrap(), ["ada: it"]);
    }
}

#[test]
fn repeated_header_is_not_invited() {
    let arguments = ["--group=it", "--name-column=upn"];
    assert_eq!(read_list("UPN,team\nada,a\nupn,Team\nbo,b\n", &arguments).unwrap(), ["ada: it", "bo: it"]);
}

#[test]
fn heading_between_email_addresses_is_refused() {
    let expected = "line 4: \"leavers\" may be a footer or a heading";
    assert_refused(&[], &[("email,groups\nada@example.com,field\n,\nLeavers,\nbo@example.com,field\n", expected)]);
    assert_refused(&["--group=it"], &[("email\nada@example.com\n\nLeavers\nbo@example.com\n", expected)]);
    assert_eq!(read_list("email\nKnown\ncy\nada@example.com\n", &["--group=it"]).unwrap().len(), 3);
}

#[test]
fn quotes_hide_no_row() {
    let expected = "line 2: a quoted field in column";
    assert_refused(
        &[],
        &[
            ("name,groups,note\nbo,field,\"on leave\ncy,field,\n", "line 2: a field starts with a quote"),
            ("name,groups\nbo,\"field", "line 2: a field starts with a quote"),
            ("name,groups,\"note\nbo,field,\"\ncy,field,\n", "line 1: a quoted field in column 3"),
            ("name,groups,note\nbo,field,\"on leave\ncy,field,\ndi,field,\"new\"\n", expected),
            ("name,groups,note\n\"bo\",\"field\",\"away\n\"cy\",\"field\",\"\"\n", "line 2: a "),
            ("name\tgroups\tship\nbo\tfield\t\"\ncy\tfield\t\"\ndi\tfield\tAurora\n", expected),
            ("ship;name;groups\n\";bo;field\n\";cy;field\n", expected),
            ("ship,name,groups\n\"Aurora,ada,field\nBorealis\",bo,field\n", expected),
            ("user,groups,note\nada,field,\"away\nbo,field\"\n", expected),
        ],
    );
    let text = "user,groups,address\nada,field,\"1 High St\nYork, England\"\n";
    assert_eq!(read_list(text, &["--ignore-column=address"]).unwrap(), ["ada: field"]);
}

#[test]
fn two_columns_for_one_role_need_an_option() {
    for (text, columns, arguments, expected) in [
        ("User,Groups,Technician\nada,field,bo\n", [1, 3], &["--name-column=technician"][..], "bo: field"),
        ("Groups,Technician,Technician 2\nfield,ada,bo\n", [2, 3], &["--ignore-column=3"], "ada: field"),
        ("Person,Email,Email,Groups\nAda,ada,cy,field\n", [2, 3], &["--name-column=2"], "ada: field"),
        ("First name;Name;Groups\nAda;Lovelace;field\n", [1, 2], &["--name-column=Name"], "lovelace: field"),
        ("User,Group,#,Group\nada,field,1,it\n", [2, 4], &["--groups-column=group"], "ada: field it"),
        ("User,Groups,Group\nada,field,it\n", [2, 3], &["--groups-column=3"], "ada: it"),
        ("User,Group,Contractor,Group2\nada,field,bo,it\n", [2, 4], &["--ignore-column=group2"], "ada: field"),
    ] {
        let error = read_list(text, &[]).unwrap_err();
        assert!(error.starts_with("line 1: ") && error.contains("could each hold"), "{text:?}: {error}");
        assert!(columns.iter().all(|number| error.contains(&format!("column {number} "))), "{text:?}: {error}");
        assert_eq!(read_list(text, arguments).unwrap(), [expected], "{text:?}");
    }
    assert_eq!(read_list("Login,Groups\nada,it\n", &["--name-column=1"]).unwrap(), ["ada: it"]);
    let text = "User,Groups,Technician,Group\nada,field,bo,it\n";
    assert_refused(&["--name-column=user"], &[(text, "line 1: column 2 (\"Groups\") and column 4 (\"Group\")")]);
    assert_refused(&["--groups-column=5"], &[(text, "line 1: the header has no column \"5\" for --groups-column")]);
}

#[test]
fn known_status_column_is_honored() {
    for (title, active, inactive) in [
        ("Status [READ ONLY]", "Active", "Suspended"),
        ("accountEnabled", "True", "False"),
        ("Enabled", "TRUE", "FALSE"),
        ("Block credential", "False", "True"),
        ("user.status", "PASSWORD_EXPIRED", "DEPROVISIONED"),
        ("Employment Status", "Full-Time", "Terminated"),
        ("Account state", "enabled", "disabled"),
        ("is_active", "1", "0"),
        ("Left?", "", "yes"),
        ("Revoked", "no", "yes"),
        ("ACCOUNTDISABLE", "0", "1"),
        ("nsAccountLock", "FALSE", "TRUE"),
    ] {
        let text = format!("user,groups,{title}\nada,field,{active}\nbo,field,{inactive}\n,,{inactive}\n");
        assert_eq!(read_list(&text, &[]).unwrap(), ["ada: field"], "{title}");
        assert_eq!(read_list(&text.replace(",,", "cy,it,"), &["--ignore-column=3"]).unwrap().len(), 3, "{title}");
    }
    let text = "user,groups,suspended,archived\nada,field,false,false\nbo,field,false,true\ncy,field,true,false\n";
    assert_eq!(read_list(text, &[]).unwrap(), ["ada: field"]);
    let text = "user,groups,status\nada,field,left\nada,field,active\n";
    assert_refused(&[], &[(text, "line 3: \"ada\" is active here, and inactive on line 2")]);
}

#[test]
fn unknown_status_needs_an_option() {
    for (title, active, inactive, expected) in [
        ("Status", "Active", "Garden leave", "line 3: \"Garden leave\" in column 3 (\"Status\") is not a known status"),
        ("Status", "Active", "Active [suspended]", "line 3: \"Active [suspended]\" in column 3"),
        ("Enabled", "True", "", "line 3: \"\" in column 3"),
        ("Status", "1", "0", "line 2: \"1\" in column 3"),
        ("Kontostatus", "aktiv", "gesperrt", "line 1: column 3 (\"Kontostatus\") may be a status"),
        ("State", "Active", "Suspended", "line 1: column 3 (\"State\") may be a status"),
        ("userAccountControl", "512", "514", "line 1: column 3"),
        ("Termination Date", "", "2026-12-31", "line 1: column 3"),
        ("Term Date", "", "2026-12-31", "line 1: column 3"),
        ("Date of leaving", "", "31/12/2026", "line 1: column 3"),
        ("Date left", "", "31/12/2026", "line 1: column 3"),
        ("suspended_at", "", "2026-12-31T09:00:00Z", "line 1: column 3"),
        ("Suspended (Y/N)", "N", "Y", "line 1: column 3"),
        ("Active (Y/N)", "Y", "N", "line 1: column 3"),
        ("Active employee", "1", "0", "line 1: column 3"),
        ("AD enabled", "True", "False", "line 1: column 3"),
        ("State", "Active", "Locked", "line 1: column 3"),
        ("Employment", "Active", "Terminated - voluntary", "line 1: column 3"),
        ("Locked", "false", "true", "line 1: column 3"),
        ("Sign-in allowed", "Yes", "No", "line 1: column 3"),
        ("Notes", "", "Suspended pending review", "line 1: column 3"),
        ("Aktiviert", "WAHR", "FALSCH", "line 1: column 3"),
        ("Gesperrt", "nein", "ja", "line 1: column 3"),
        ("Estado", "Activo", "De baja", "line 1: column 3"),
        ("Compte", "", "Désactivé", "line 1: column 3"),
    ] {
        let text = format!("user,groups,{title}\nada,field,{active}\nbo,field,{inactive}\n");
        assert_refused(&[], &[(&text, expected)]);
        assert_eq!(read_list(&text, &["--active-if", &format!("{title}={active}")]).unwrap(), ["ada: field"]);
        assert_refused(&["--active-if=3=typo"], &[(&text, "line 1: no row has any of the values [\"typo\"]")]);
    }
}

#[test]
fn footer_is_not_invited() {
    assert_refused(
        &["--group=it"],
        &[
            ("user;groups\nada;field\nConfidential;\n;\n", "line 3: \"confidential\" may be a footer"),
            ("user,phone\nada,1\n2027-01-09,\nInternal,\n", "line 3: \"2027-01-09\" may be a footer"),
            ("user,phone\nada,1\nCount,1\n", "line 3: \"count\" may be a footer"),
            ("ship,user\nAurora,ada\nTotal,1\n", "line 3: \"1\" may be a footer"),
            ("email\nada@example.com\nend\n", "line 3: \"end\" may be a footer"),
        ],
    );
    for name in ["Known", "Bo@example.com", "bo"] {
        assert_eq!(read_list(&format!("user,groups\nsum,\ntotal,it\n{name},\n"), &[]).unwrap().len(), 3);
    }
}

/// Returns the text of a file that has `text` in Windows-1252.
fn damage_text(text: &str) -> String {
    String::from_utf8_lossy(&encoding_rs::WINDOWS_1252.encode(text).0).into_owned()
}

#[test]
fn leaver_is_never_kept_whatever_the_other_columns_and_the_encoding() {
    let other_columns =
        [("Phone", "1", "2"), ("Status", "Active", "Active"), ("Employment status", "Full-time", "Part-time")];
    for (title, active, inactive) in [
        ("Active (Y/N)", "Y", "N"),
        ("Active (Y/N)", "Y", ""),
        ("Active user", "T", "F"),
        ("Active employee", "✓", "✗"),
        ("Active in payroll", "yes", "ended"),
        ("Aktiv", "SANT", "FALSKT"),
        ("Aktiv", "TOSI", "EPÄTOSI"),
        ("Date left", "", "20261231"),
        ("Left on", "", "46387"),
        ("Left the company", "0", "1798675200"),
        ("Left the company", "-", "✓"),
        ("Gesperrt", "Nein", "Ja"),
        ("Bloqué", "Non", "Oui"),
        ("Locked", "false", "true"),
        ("Kontostatus", "aktiv", ""),
        ("État du compte", "Activé", "Désactivé"),
        ("Notes", "", "Suspended pending review"),
        ("Notes", "", "Compte désactivé"),
    ] {
        for (other_title, first, second) in other_columns {
            let text =
                format!("user,groups,{other_title},{title}\nada,it,{first},{active}\nbo,it,{second},{inactive}\n");
            for text in [damage_text(&text), unicode_normalization::UnicodeNormalization::nfd(&*text).collect(), text] {
                let result = read_list(&text, &[]);
                assert!(result.as_ref().is_err_and(|error| error.contains("column 4")), "{text:?}: {result:?}");
            }
        }
    }
}

#[test]
fn unrelated_columns_need_no_option() {
    for (title, first, second) in [
        ("Department", "Sales", ""),
        ("Téléphone", "+33 1 23", "0612345678"),
        ("Prénom", "Zoé", "André"),
        ("Last active", "2027-01-09", ""),
        ("Active projects", "3", "0"),
        ("Active project", "Aurora", "Borealis"),
        ("Days left", "1", "12,5"),
        ("Days left", "12", "n/a"),
        ("Budget left", "25000", ""),
        ("MFA enabled", "Yes", "No"),
        ("onPremisesSyncEnabled", "True", ""),
        ("LockedOut", "False", "True"),
        ("Gesperrt", "Nein", ""),
        ("Aktiv", "SANT", "SANT"),
    ] {
        let text = format!("user;groups;Enabled;{title}\nada;it;True;{first}\nbo;it;True;{second}\n");
        for text in [damage_text(&text), text] {
            assert_eq!(read_list(&text, &[]), Ok(vec!["ada: it".into(), "bo: it".into()]), "{text:?}");
            assert_eq!(StaffList::parse(&text, &ColumnOptions::default(), &[]).unwrap().ignored_titles.len(), 1);
        }
    }
}

#[test]
fn accented_status_is_matched_or_refused_with_its_encoding() {
    let (composed, decomposed) = ("En congé", "En conge\u{301}");
    for (cell, value) in [(composed, decomposed), (decomposed, composed)] {
        let text = format!("user;groups;Statut\nada;it;Actif\nbo;it;{cell}\n");
        assert_eq!(read_list(&text, &[&format!("--active-if=Statut=Actif,{value}")]).unwrap().len(), 2);
    }
    for (title, active) in [("Statut", "Actif"), ("Statut", "Activé"), ("État", "Actif")] {
        let text = damage_text(&format!("user;groups;{title}\nada;it;{active}\nbo;it;{composed}\n"));
        let error = read_list(&text, &[&format!("--active-if={title}={active},{composed}")]).unwrap_err();
        assert!(error.contains("not UTF-8"), "{error}");
    }
}
