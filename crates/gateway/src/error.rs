//! Errors as HTTP responses.

use std::io;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use pastnet_client::ClientError;
use pastnet_replica::ReplicaError;
use serde::Serialize;
use utoipa::ToSchema;

pub type ApiResult<T = Response> = Result<T, ApiError>;

/// The body of a failed request.
#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: ApiError,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ApiError {
    #[serde(skip)]
    pub status: StatusCode,
    /// A stable name of the cause, such as `invalid_request`, `not_found` or `no_quorum`.
    pub code: &'static str,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Into<String>) -> Self {
        Self {
            status,
            code,
            message: message.into(),
        }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub fn unsupported(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "unsupported_query", message)
    }

    pub fn limit_exceeded(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "limit_exceeded", message)
    }

    pub fn not_found(message: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn outside_scope(message: impl Into<String>) -> Self {
        Self::new(StatusCode::FORBIDDEN, "outside_scope", message)
    }

    /// Replaces the message of a server error, which can name stations, addresses and files.
    pub fn remove_details(mut self) -> Self {
        self.message = match self.code {
            "no_quorum" => "the result is pending: a cell has no quorum".to_owned(),
            "internal" => "the gateway has failed; its log has the cause".to_owned(),
            _ => self.message,
        };
        self
    }

    pub fn no_quorum(cause: impl std::fmt::Display) -> Self {
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "no_quorum",
            format!("the result is pending: {cause}"),
        )
    }

    pub fn internal(cause: impl std::fmt::Display) -> Self {
        Self::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            "internal",
            format!("{cause:#}"),
        )
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::NoQuorum { .. } => Self::no_quorum(error),
            _ => Self::internal(error),
        }
    }
}

impl From<ReplicaError> for ApiError {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::CellNotServed(_) => Self::new(
                StatusCode::MISDIRECTED_REQUEST,
                "cell_not_served",
                error.to_string(),
            ),
            ReplicaError::Client(error) => error.into(),
            ReplicaError::Database(_) => Self::internal(error),
        }
    }
}

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        Self::internal(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.status;
        let mut response = (
            status,
            Extension(self.clone()),
            Json(ErrorBody { error: self }),
        )
            .into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(
                header::WWW_AUTHENTICATE,
                HeaderValue::from_static("Basic realm=\"pastnet\""),
            );
        }
        response
    }
}
