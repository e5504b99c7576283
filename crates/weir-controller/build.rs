fn main() {
    // `sqlx::migrate!` embeds this directory, and Cargo does not otherwise notice a new file in it.
    println!("cargo:rerun-if-changed=migrations");
}
