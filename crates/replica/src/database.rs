//! One cell's SQLite file, as a map whose entries are authenticated.
//!
//! An entry that is damaged, edited or moved reads as absent. Callers store entries that stay true on their
//! own, or check their versions, so deleting one or restoring an old one can cost only a read from the stations.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, params};
use serde::Serialize;
use serde::de::DeserializeOwned;

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -512;
    PRAGMA trusted_schema = OFF;
    CREATE TABLE IF NOT EXISTS entries (
        kind INTEGER NOT NULL, sensor INTEGER NOT NULL, time INTEGER NOT NULL, value BLOB NOT NULL, mac BLOB NOT NULL,
        PRIMARY KEY (kind, sensor, time)
    );";
/// A change of any stored type needs a new version. A file before [`MIN_VERSION`] is rebuilt.
const VERSION: u32 = 4;
/// Its entries lack the last fields of their types, which then decode from zeros.
const MIN_VERSION: u32 = 3;
const MAX_ADDED_FIELDS: usize = 16;
const KEY_CONTEXT: &str = "pastnet replica entries, version 3";

/// A type of value, which is stored under a sensor and a time.
pub trait StoredValue: Serialize + DeserializeOwned {
    const KIND: u8;
}

pub struct Database {
    path: PathBuf,
    key: [u8; 32],
    connection: Connection,
}

impl Database {
    /// Opens the file at `path`, or replaces it if it is damaged. `secret` must be specific to the
    /// deployment and the cell.
    pub fn open(path: PathBuf, secret: &[u8]) -> Result<Self> {
        let connection = (open_connection(&path).or_else(|error| replace_file(&path, &error)))
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            key: blake3::derive_key(KEY_CONTEXT, secret),
            path,
            connection,
        })
    }

    fn compute_mac(&self, kind: u8, sensor: u32, time: u64, value: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher
            .update(&[kind])
            .update(&sensor.to_be_bytes())
            .update(&time.to_be_bytes());
        hasher.update(value).finalize()
    }

    /// Passes the authentic entries of `sensor` with a time in `times` to `visit`, ascending, until it
    /// returns false.
    pub fn visit_entries<T: StoredValue>(
        &mut self,
        sensor: u32,
        times: Range<u64>,
        mut visit: impl FnMut(u64, T) -> bool,
    ) {
        let mut read_entries = || -> rusqlite::Result<()> {
            let mut statement = self.connection.prepare_cached(
                "SELECT time, value, mac FROM entries WHERE kind = ? AND sensor = ? AND time >= ? AND time < ? ORDER BY time",
            )?;
            let mut rows = statement.query(params![
                T::KIND,
                sensor,
                clamp_time(times.start),
                clamp_time(times.end)
            ])?;
            let mut remaining = times.clone();
            while let Some(row) = rows.next()? {
                if let Ok(time) = row.get_ref(0)?.as_i64().map(i64::cast_unsigned)
                    && let (Ok(value), Ok(mac)) =
                        (row.get_ref(1)?.as_bytes(), row.get_ref(2)?.as_bytes())
                    && remaining.contains(&time)
                    && self.compute_mac(T::KIND, sensor, time, value) == *mac
                    && let Ok(entry) = decode_entry(value)
                {
                    remaining.start = time + 1;
                    if !visit(time, entry) {
                        break;
                    }
                }
            }
            Ok(())
        };
        if let Err(error) = read_entries() {
            self.handle_error(&error);
        }
    }

    pub fn get_entry<T: StoredValue>(&mut self, sensor: u32, time: u64) -> Option<T> {
        let mut found = None;
        self.visit_entries(sensor, time..time.saturating_add(1), |_, entry| {
            found.replace(entry).is_some()
        });
        found
    }

    pub fn put_entry<T: StoredValue>(&mut self, sensor: u32, time: u64, entry: &T) {
        let value = postcard::to_stdvec(entry).expect("entries have no type that postcard rejects");
        let mac = self.compute_mac(T::KIND, sensor, time, &value);
        let parameters = params![T::KIND, sensor, clamp_time(time), value, mac.as_bytes()];
        self.execute_statement(
            "INSERT INTO entries VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET value = excluded.value, mac = excluded.mac",
            parameters,
        );
    }

    pub fn delete_entries<T: StoredValue>(&mut self, sensor: u32, times: Range<u64>) {
        self.execute_statement(
            "DELETE FROM entries WHERE kind = ? AND sensor = ? AND time >= ? AND time < ?",
            params![
                T::KIND,
                sensor,
                clamp_time(times.start),
                clamp_time(times.end)
            ],
        );
    }

    /// Runs `write` in one transaction.
    pub fn run_transaction(&mut self, write: impl FnOnce(&mut Self)) {
        self.execute_statement("BEGIN", &[]);
        write(self);
        // A failed statement may have ended the transaction, and a failed commit may leave it open.
        for sql in ["COMMIT", "ROLLBACK"] {
            if !self.connection.is_autocommit() {
                self.execute_statement(sql, &[]);
            }
        }
    }

    fn execute_statement(&mut self, sql: &str, parameters: &[&dyn rusqlite::ToSql]) {
        let result = (self.connection.prepare_cached(sql))
            .and_then(|mut statement| statement.execute(parameters));
        if let Err(error) = result {
            self.handle_error(&error);
        }
    }

    fn handle_error(&mut self, error: &rusqlite::Error) {
        let result = is_damage(error).then(|| {
            // The old connection must not remove the new file's journal when it closes.
            self.connection = Connection::open_in_memory()?;
            replace_file(&self.path, error).map(|connection| self.connection = connection)
        });
        match result {
            Some(Ok(())) => {}
            Some(Err(error)) => tracing::warn!("cannot replace {}: {error:#}", self.path.display()),
            None => tracing::warn!("cannot use {}: {error}", self.path.display()),
        }
    }
}

fn decode_entry<T: StoredValue>(value: &[u8]) -> postcard::Result<T> {
    (postcard::from_bytes(value))
        .or_else(|_| postcard::from_bytes(&[value, &[0; MAX_ADDED_FIELDS]].concat()))
}

/// SQLite's integers are signed. Only readings without a certificate can claim later times.
fn clamp_time(time: u64) -> i64 {
    i64::try_from(time).unwrap_or(i64::MAX)
}

fn open_connection(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    // Otherwise SQLite plans a query again for each value of its parameters.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    let get_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    match (get_pragma("schema_version")?, get_pragma("user_version")?) {
        (0, _) => connection.pragma_update(None, "user_version", VERSION)?,
        (_, version) if version == i64::from(VERSION) => {}
        (_, version) if version == i64::from(MIN_VERSION) => {
            connection.pragma_update(None, "user_version", VERSION)?
        }
        (_, version) => {
            let message = format!("its version is {version}; expected {VERSION}");
            return Err(rusqlite::Error::SqliteFailure(
                rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_NOTADB),
                Some(message),
            ));
        }
    }
    connection.execute_batch(SCHEMA)?;
    Ok(connection)
}

/// Returns whether `error` comes from the file's contents, and not from a full or failing disk.
fn is_damage(error: &rusqlite::Error) -> bool {
    let codes = [
        ErrorCode::DatabaseCorrupt,
        ErrorCode::NotADatabase,
        ErrorCode::Unknown,
        ErrorCode::ConstraintViolation,
        // An unknown write version in the header makes the file read-only.
        ErrorCode::ReadOnly,
    ];
    error
        .sqlite_error_code()
        .is_none_or(|code| codes.contains(&code))
}

fn replace_file(path: &Path, error: &rusqlite::Error) -> Result<Connection> {
    anyhow::ensure!(is_damage(error), "{error}");
    tracing::warn!(
        "{} cannot be used and will be rebuilt: {error}",
        path.display()
    );
    for extension in ["sqlite-wal", "sqlite-shm", "sqlite"] {
        drop(std::fs::remove_file(path.with_extension(extension)));
    }
    Ok(open_connection(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl StoredValue for String {
        const KIND: u8 = 99;
    }

    #[test]
    fn edited_moved_and_foreign_entries_are_absent_and_a_damaged_file_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cell-0.sqlite");
        let open_database = |secret: &[u8]| Database::open(path.clone(), secret).unwrap();
        let list_entries = |database: &mut Database| {
            let mut entries = Vec::new();
            database.visit_entries(1, 0..u64::MAX, |time, entry: String| {
                entries.push((time, entry));
                true
            });
            entries
        };
        let mut database = open_database(b"key");
        (1..=3).for_each(|time| database.put_entry(1, time, &"true".to_owned()));
        database.put_entry(2, 5, &"another sensor".to_owned());
        let edits = "UPDATE entries SET value = x'0466616b65' WHERE time = 1; UPDATE entries SET time = 4 WHERE time = 2; UPDATE entries SET sensor = 1";
        database.connection.execute_batch(edits).unwrap();
        assert_eq!(list_entries(&mut database), [(3, "true".to_owned())]);
        drop(database);
        assert_eq!(list_entries(&mut open_database(b"another key")), []);

        std::fs::write(&path, [7; 8192]).unwrap();
        let mut database = open_database(b"key");
        database.put_entry(1, 9, &"new".to_owned());
        assert_eq!(list_entries(&mut database), [(9, "new".to_owned())]);
    }

    #[test]
    fn file_is_usable_after_any_header_byte_is_inverted() {
        const HEADER_BYTES: usize = 100;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cell-0.sqlite");
        let entry = "new".to_owned();
        drop(Database::open(path.clone(), b"key").unwrap());
        let original = std::fs::read(&path).unwrap();
        for offset in 0..HEADER_BYTES {
            let mut damaged = original.clone();
            damaged[offset] ^= 0xFF;
            std::fs::write(&path, damaged).unwrap();
            let mut database = Database::open(path.clone(), b"key")
                .unwrap_or_else(|error| panic!("offset {offset}: {error:#}"));
            // The first write may be the one that finds the damage.
            (0..2).for_each(|_| database.put_entry(1, 1, &entry));
            let stored = database.get_entry::<String>(1, 1);
            assert_eq!(stored.as_ref(), Some(&entry), "offset {offset}");
        }
    }
}
