use proptest::prelude::*;

use super::{Initiator, Responder, StaticKey};
use crate::{
    create_property_config,
    onion::{Cipher, Recipient},
    wire::{CELL_SIZE, HOP_COUNT, Violation, tests::generate_bytes},
};

proptest! {
    #![proptest_config(create_property_config(200))]

    #[test]
    fn a_random_or_altered_handshake_fails(hop_index in 0..HOP_COUNT as u8, bit: usize, junk in generate_bytes(1100)) {
        let rng = &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(bit as u64);
        let keys = weir_directory::NodeKeys::generate(rng);
        let (client_key, hop_key) = (StaticKey::new([1; 32]), StaticKey::new(keys.agreement));
        let corrupt = |message: &[u8]| {
            let mut altered = message.to_vec();
            altered[bit / 8 % message.len()] ^= 1 << (bit % 8);
            [altered, junk.clone()]
        };
        for index in 0..2 {
            let public_key = keys.public_keys().agreement;
            let (initiator, request) = Initiator::start(hop_index, &client_key, &public_key, b"", rng)?;
            if let Ok((responder, _)) = Responder::start(hop_index, &hop_key, &corrupt(&request)[index], rng) {
                // The entry relay's first message has no tag, so the client detects the change in the reply.
                prop_assert_eq!(hop_index, 0);
                prop_assert!(responder.finish(b"").and_then(|(_, reply)| initiator.finish(&reply)).is_err());
            }
            let (initiator, request) = Initiator::start(hop_index, &client_key, &public_key, b"", rng)?;
            let (_, reply) = Responder::start(hop_index, &hop_key, &request, rng)?.0.finish(b"")?;
            prop_assert!(initiator.finish(&corrupt(&reply)[index]).is_err());
        }
    }
}

#[test]
fn both_ends_of_a_hop_use_the_lower_of_their_ciphers() -> Result<(), Violation> {
    let exchange_cell = |client_cipher, hop_cipher| {
        let rng = &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
        let keys = weir_directory::NodeKeys::generate(rng);
        let client_key = StaticKey::new([1; 32]).with_cipher(client_cipher);
        let hop_key = StaticKey::new(keys.agreement).with_cipher(hop_cipher);
        let (initiator, request) = Initiator::start(0, &client_key, &keys.public_keys().agreement, b"", rng)?;
        let (mut hop_layer, reply) = Responder::start(0, &hop_key, &request, rng)?.0.finish(b"")?;
        let mut payload = [0; CELL_SIZE];
        initiator.finish(&reply)?.0.seal_fragment(&[], &mut payload);
        assert!(matches!(hop_layer.open_interactive_cell(&mut payload.clone()), Ok(Recipient::ThisLayer(Some(_)))));
        Ok(payload)
    };
    let mut cells_by_cipher = std::collections::BTreeSet::new();
    for (client_cipher, hop_cipher) in Cipher::ALL.into_iter().flat_map(|it| Cipher::ALL.map(|other| (it, other))) {
        // The keys depend only on the seed, so equal ciphertexts mean equal ciphers.
        let (lower, cell) = (client_cipher.min(hop_cipher), exchange_cell(client_cipher, hop_cipher)?);
        assert_eq!(cell, exchange_cell(lower, lower)?, "{client_cipher:?}, {hop_cipher:?}");
        cells_by_cipher.insert(cell);
    }
    assert_eq!(cells_by_cipher.len(), Cipher::ALL.len());
    Ok(())
}
