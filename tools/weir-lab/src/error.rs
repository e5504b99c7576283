use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the network lab needs root, but the effective user id is {user_id}")]
    NotRoot { user_id: u32 },
    #[error("cannot {operation}: {cause}")]
    Io { operation: String, cause: io::Error },
    #[error("`{program}` failed on input {input:?}: {stderr}")]
    Tool { program: String, input: String, stderr: String },
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    #[error(transparent)]
    InvalidLink(#[from] weir_link::ConfigError),
}

pub(crate) trait IoContext<T> {
    /// Converts a system error into [`Error::Io`]. `operation` completes the phrase "cannot ...".
    fn with_operation(self, operation: impl Into<String>) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for std::result::Result<T, E> {
    fn with_operation(self, operation: impl Into<String>) -> Result<T> {
        self.map_err(|cause| Error::Io { operation: operation.into(), cause: cause.into() })
    }
}
