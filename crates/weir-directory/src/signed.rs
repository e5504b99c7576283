//! A signed structure that is verified and forwarded as the bytes received, so that later releases can extend it.

use std::{fmt, ops::Deref};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error},
};

use crate::{
    Record, Signature, SigningKey, UnknownRecordError, VerifyingKey, encode,
    keys::{compute_sha256, encode_signed_bytes},
};

pub trait Signable: Serialize + DeserializeOwned {
    /// Keeps a signature on one kind of structure from being valid for another.
    const CONTEXT: &'static str;
}

/// The signed bytes are a `T`, then optionally a list of [`Record`]s, and then any fields of later releases.
///
/// It dereferences to the `T`, which is not to be trusted until the signature has been verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Signed<T> {
    value: T,
    bytes: Box<[u8]>,
    signature: Signature,
    /// The result of [`Self::check_records`].
    record_check: Result<(), UnknownRecordError>,
}

impl<T: Signable> Signed<T> {
    pub fn new(key: &SigningKey, value: T) -> Self {
        let signature = key.sign(T::CONTEXT, &value);
        Self::from_value(value, signature)
    }

    /// Pairs `value` with a signature that is claimed to cover its encoding.
    pub fn from_value(value: T, signature: Signature) -> Self {
        Self { bytes: encode(&value).into(), value, signature, record_check: Ok(()) }
    }

    /// Returns `None` if `bytes` are malformed.
    pub fn from_bytes(bytes: Box<[u8]>, signature: Signature) -> Option<Self> {
        let (value, suffix) = postcard::take_from_bytes(&bytes).ok()?;
        let records: Vec<Record> =
            if suffix.is_empty() { Vec::new() } else { postcard::take_from_bytes(suffix).ok()?.0 };
        Some(Self { value, bytes, signature, record_check: records.iter().try_for_each(Record::check_ignorable) })
    }

    pub fn is_signed_by(&self, key: VerifyingKey) -> bool {
        key.verify_message(&encode_signed_bytes(T::CONTEXT, &self.bytes), &self.signature)
    }

    /// Fails if the structure has a critical record. This release knows no kind of record in a signed structure.
    pub fn check_records(&self) -> Result<(), UnknownRecordError> {
        self.record_check
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn signature(&self) -> Signature {
        self.signature
    }

    pub fn compute_digest(&self) -> [u8; 32] {
        compute_sha256(&self.bytes)
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: fmt::Debug> fmt::Debug for Signed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.value.fmt(formatter)
    }
}

impl<T> Serialize for Signed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (serde_bytes::Bytes::new(&self.bytes), &self.signature).serialize(serializer)
    }
}

impl<'de, T: Signable> Deserialize<'de> for Signed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, signature): (serde_bytes::ByteBuf, _) = Deserialize::deserialize(deserializer)?;
        Self::from_bytes(bytes.into_boxed_slice(), signature)
            .ok_or_else(|| Error::custom("the signed bytes are malformed"))
    }
}
