//! The public-key operations of a circuit handshake.

use anyhow::Result;
use aws_lc_rs::agreement::{self, PrivateKey, X25519};
use aws_lc_rs::signature::{self, ED25519, Ed25519KeyPair, KeyPair};

use crate::{Case, compare_cases, time_operation};

fn create_case<T>(name: &str, mut operation: impl FnMut() -> Result<T> + 'static) -> Case<1> {
    Case::new(name, move || Ok([time_operation(|| operation().expect("public-key operation failed"))]))
}

pub fn compare_primitives(run_count: usize) -> Result<()> {
    let private_key = PrivateKey::generate(&X25519)?;
    let peer_key: [u8; 32] = PrivateKey::generate(&X25519)?.compute_public_key()?.as_ref().try_into()?;
    let (signing_key, message) = (Ed25519KeyPair::generate()?, [7; 128]);
    let verifying_key: [u8; 32] = signing_key.public_key().as_ref().try_into()?;
    let signature: [u8; 64] = signing_key.sign(&message).as_ref().try_into()?;
    let secret: [u8; 32] = rand::random();
    let cases = vec![
        create_case("X25519 generate, aws-lc-rs", || Ok(PrivateKey::generate(&X25519)?.compute_public_key()?)),
        create_case("X25519 generate, dalek", move || {
            Ok(x25519_dalek::PublicKey::from(&x25519_dalek::EphemeralSecret::random_from_rng(&mut rand::rng())))
        }),
        create_case("X25519 agree, aws-lc-rs", move || {
            let peer_key = agreement::UnparsedPublicKey::new(&X25519, peer_key);
            agreement::agree(&private_key, peer_key, aws_lc_rs::error::Unspecified, |secret| Ok(secret[0]))
                .map_err(Into::into)
        }),
        create_case("X25519 agree, dalek", move || Ok(x25519_dalek::x25519(secret, peer_key))),
        create_case("Ed25519 verify, aws-lc-rs", move || {
            Ok(signature::UnparsedPublicKey::new(&ED25519, verifying_key).verify(&message, &signature)?)
        }),
        create_case("Ed25519 verify, dalek", move || {
            use ed25519_dalek::Verifier;
            let key = ed25519_dalek::VerifyingKey::from_bytes(&verifying_key)?;
            Ok(key.verify(&message, &ed25519_dalek::Signature::from_bytes(&signature))?)
        }),
    ];
    compare_cases("Operation", ["ns"], run_count, cases)?;
    Ok(())
}
