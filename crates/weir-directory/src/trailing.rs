//! An optional last field, which extends a message without changing its earlier encoding.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// `None` takes no byte, so it must be the last value of its message.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Trailing<T>(pub Option<T>);

impl<T: Serialize> Serialize for Trailing<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => (true, value).serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        /// Decodes to `false` at the end of the input, so that only a truncated `T` is an error.
        struct Presence(bool);

        impl<'de> Deserialize<'de> for Presence {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                Ok(Self(u8::deserialize(deserializer).is_ok()))
            }
        }

        struct Visitor<T>(std::marker::PhantomData<T>);

        impl<'de, T: Deserialize<'de>> serde::de::Visitor<'de> for Visitor<T> {
            type Value = Option<T>;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str("the end of the input, or a marker byte and a value")
            }

            fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut fields: A) -> Result<Option<T>, A::Error> {
                if let Some(Presence(true)) = fields.next_element()? { fields.next_element() } else { Ok(None) }
            }
        }

        deserializer.deserialize_tuple(2, Visitor(std::marker::PhantomData)).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn absent_field_has_the_earlier_encoding_and_a_truncated_one_is_refused() {
        assert_eq!(encode(&(7u8, Trailing(None::<u64>))), encode(&7u8));
        for value in [None, Some(0), Some(u64::MAX)] {
            assert_eq!(decode(&encode(&(7u8, Trailing(value)))), Some((7u8, Trailing(value))));
        }
        let bytes = encode(&Trailing(Some(u64::MAX)));
        assert!((1..bytes.len()).all(|size| decode::<Trailing<u64>>(&bytes[..size]).is_none()));
    }
}
