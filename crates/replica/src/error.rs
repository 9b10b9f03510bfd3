//! Why the replica cannot answer.

use pastnet_client::ClientError;
use pastnet_protocol::CellId;

pub type ReplicaResult<T> = Result<T, ReplicaError>;

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("the selection needs cell {}, which this gateway does not serve", .0.0)]
    CellNotServed(CellId),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("{0:#}")]
    Database(anyhow::Error),
}
