use std::io;
use std::path::Path;

/// A failure of the tool itself. Failures of individual streams are counted in the report instead.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {operation}")]
    Io { operation: String, source: io::Error },
    #[error("invalid JSON in {location}")]
    Json { location: String, source: serde_json::Error },
    #[error("{0}")]
    InvalidArgument(String),
}

impl Error {
    pub(crate) fn from_io(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation: operation.into(), source }
    }

    pub(crate) fn from_read(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation: format!("read {}", path.display()), source }
    }
}

pub(crate) fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let bytes = std::fs::read(path).map_err(Error::from_read(path))?;
    serde_json::from_slice(&bytes).map_err(|source| Error::Json { location: path.display().to_string(), source })
}
