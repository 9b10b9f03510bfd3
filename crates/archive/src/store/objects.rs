//! Objects whose names and contents another crate defines. Paths are relative to the root fingerprint.

use std::ops::Range;

use anyhow::{Context, Result};
use object_store::{Error, ObjectStoreExt, PutMode};

use super::Store;
use crate::Archive;

impl Store {
    /// See [`Archive::read_object`].
    pub async fn find_object(&self, path: &str) -> Result<Option<Vec<u8>>> {
        match self.read_object(path).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// See [`Archive::create_object`].
    pub async fn create_object(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        let location = self.resolve_path(path).await?;
        match (self
            .writer
            .put_opts(&location, bytes.into(), PutMode::Create.into()))
        .await
        {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot write {path} to the archive")),
        }
    }
}

impl Archive {
    /// Returns the object at `path`, or `None` if there is none.
    pub async fn read_object(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.store.find_object(path).await
    }

    /// Returns the bytes in the non-empty `range`, or `None` if the object is absent or ends before `range.end`.
    pub async fn read_object_range(
        &self,
        path: &str,
        range: Range<u64>,
    ) -> Result<Option<Vec<u8>>> {
        let (reader, location) = (&self.store.reader, self.store.resolve_path(path).await?);
        match reader.get_range(&location, range.clone()).await {
            Ok(bytes) => Ok((bytes.len() as u64 == range.end - range.start).then(|| bytes.into())),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(_) if (reader.head(&location).await).is_ok_and(|it| it.size < range.end) => {
                Ok(None)
            }
            Err(error) => {
                Err(error).with_context(|| format!("cannot read {path} from the archive"))
            }
        }
    }

    /// Stores `bytes` at `path` atomically, in place of any other object.
    pub async fn write_object(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        self.store.write_object(path, bytes).await
    }

    /// Stores `bytes` at `path` atomically. Returns false, and stores nothing, if there is an object.
    pub async fn create_object(&self, path: &str, bytes: Vec<u8>) -> Result<bool> {
        self.store.create_object(path, bytes).await
    }

    /// Returns the names of the objects directly inside `directory`.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        self.store.list_objects(directory).await
    }
}
