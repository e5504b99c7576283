//! The words by which a status column is recognized, in lowercase letters and digits.

/// Words that may precede a title, as in `accountEnabled` or `Employment Status`.
pub(super) const QUALIFIERS: [&str; 13] = [
    "is",
    "has",
    "account",
    "user",
    "signin",
    "login",
    "employee",
    "employment",
    "worker",
    "staff",
    "technician",
    "currently",
    "current",
];
/// Each is a status, and the title of a column in which `true` means active.
pub(super) const ACTIVE_WORDS: [&str; 3] = ["active", "enabled", "employed"];
/// Each is a status, and the title of a column in which `true` means inactive.
pub(super) const INACTIVE_WORDS: [&str; 18] = [
    "inactive",
    "disabled",
    "suspended",
    "deactivated",
    "deprovisioned",
    "terminated",
    "blocked",
    "blockcredential",
    "archived",
    "deleted",
    "left",
    "leaver",
    "resigned",
    "retired",
    "offboarded",
    "revoked",
    "disable",
    "nsaccountlock",
];
/// Further statuses of a person who still works for the company.
pub(super) const OTHER_ACTIVE_STATUSES: [&str; 5] =
    ["fulltime", "parttime", "recovery", "passwordreset", "passwordexpired"];
/// Parts of the titles of columns that may hold a status in a form that is not known.
pub(super) const UNKNOWN_STATUS_TITLES: [&str; 16] = [
    "status",
    "statut",
    "austritt",
    "datedesortie",
    "fechadebaja",
    "accountcontrol",
    "accountexpir",
    "termination",
    "deletion",
    "enddate",
    "exitdate",
    "leavedate",
    "leaving",
    "termdate",
    "separation",
    "lastday",
];
pub(super) const TRUE_WORDS: [&str; 4] = ["true", "yes", "y", "1"];
pub(super) const FALSE_WORDS: [&str; 4] = ["false", "no", "n", "0"];

// The following words are never honored. They make a file need an option.

/// Parts of the titles of flags in which `true` may mean inactive. A lockout can also follow a mistyped password.
pub(super) const LOCKOUT_TITLES: [&str; 5] = ["locked", "lockout", "banned", "denied", "suspension"];
/// Parts of the titles of flags in which `false` may mean inactive.
pub(super) const SIGN_IN_TITLES: [&str; 9] = [
    "signinallowed",
    "loginallowed",
    "logonallowed",
    "accessallowed",
    "allowsignin",
    "allowlogin",
    "cansignin",
    "canlogin",
    "hasaccess",
];
/// Parts of the titles of flags that concern a feature and not the account, such as `DirSyncEnabled`.
pub(super) const FEATURE_TITLES: [&str; 10] =
    ["sync", "mfa", "2fa", "2sv", "2step", "factor", "mailbox", "forwarding", "delegat", "notification"];
/// Words that leave a title such as `Active (Y/N)` or `Date left` about the account alone.
pub(super) const FORMAT_WORDS: [&str; 10] =
    ["yn", "yesno", "tf", "truefalse", "flag", "date", "year", "on", "at", "ad"];
/// As Active Directory spells them.
pub(super) const DIRECTORY_LOCKOUT_TITLES: [&str; 3] = ["LockedOut", "lockoutTime", "AccountLockoutTime"];
/// Words of a remark, such as `Suspended pending review`.
pub(super) const REMARK_WORDS: [&str; 8] =
    ["suspended", "terminated", "deactivated", "deprovisioned", "offboarded", "resigned", "dismissed", "leaver"];
/// German, Scandinavian, French, Spanish, Italian, Portuguese, Dutch and Polish.
pub(super) const FOREIGN_ACTIVE_WORDS: [&str; 12] = [
    "aktiv",
    "aktiviert",
    "aktivert",
    "actif",
    "activé",
    "activo",
    "habilitado",
    "attivo",
    "ativo",
    "actief",
    "ingeschakeld",
    "aktywny",
];
pub(super) const FOREIGN_INACTIVE_WORDS: [&str; 27] = [
    "inaktiv",
    "deaktiviert",
    "deaktivert",
    "gesperrt",
    "ausgeschieden",
    "sperret",
    "spärrad",
    "inactif",
    "désactivé",
    "suspendu",
    "bloqué",
    "inactivo",
    "desactivado",
    "deshabilitado",
    "suspendido",
    "bloqueado",
    "inattivo",
    "disattivato",
    "sospeso",
    "inativo",
    "desativado",
    "suspenso",
    "inactief",
    "uitgeschakeld",
    "geblokkeerd",
    "nieaktywny",
    "zablokowany",
];
pub(super) const FOREIGN_TRUE_WORDS: [&str; 19] = [
    "t",
    "x",
    "on",
    "ja",
    "j",
    "wahr",
    "sann",
    "sant",
    "sand",
    "oui",
    "vrai",
    "sí",
    "si",
    "verdadero",
    "vero",
    "sim",
    "verdadeiro",
    "waar",
    "tak",
];
pub(super) const FOREIGN_FALSE_WORDS: [&str; 17] = [
    "f", "off", "nein", "falsch", "nei", "nej", "usann", "falskt", "falsk", "non", "faux", "falso", "não", "nee",
    "onwaar", "nie", "fałsz",
];
