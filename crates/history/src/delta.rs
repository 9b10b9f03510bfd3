//! The Delta logs, with reader version 1 and writer version 2 of the protocol. Version `N` of each table has
//! the files of snapshot `N`.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use parquet::basic::Compression;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use pastnet_rows::format_timestamp;
use rayon::prelude::*;
use serde_json::{Value as Json, json};

use crate::schema::{Kind, Table};
use crate::snapshot::{ListedFile, Snapshot};
use crate::store::{Store, hash_bytes};

const CHECKPOINT_SCHEMA: &str = "message checkpoint {
    optional group protocol { required int32 minReaderVersion; required int32 minWriterVersion; }
    optional group metaData {
        required binary id (STRING);
        required group format {
            required binary provider (STRING);
            required group options (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
        }
        required binary schemaString (STRING);
        required group partitionColumns (LIST) { repeated group list { required binary element (STRING); } }
        required group configuration (MAP) { repeated group key_value { required binary key (STRING); required binary value (STRING); } }
    }
    optional group add {
        required binary path (STRING);
        required group partitionValues (MAP) { repeated group key_value { required binary key (STRING); optional binary value (STRING); } }
        required int64 size;
        required int64 modificationTime;
        required boolean dataChange;
        required binary stats (STRING);
    }
    optional group remove { required binary path (STRING); optional int64 deletionTimestamp; required boolean dataChange; }
}";

fn format_log_path(table: Table, version: u64, suffix: &str) -> String {
    format!("{}/_delta_log/{version:020}.{suffix}", table.name())
}

/// Returns the actions `protocol` and `metaData`.
fn describe_table(table: Table) -> [Json; 2] {
    let fields = table.columns().iter().map(|(name, kind)| {
        let kind = match kind {
            Kind::Long | Kind::Sequence => "long",
            Kind::Timestamp => "timestamp",
            Kind::Date => "date",
            Kind::Boolean => "boolean",
            Kind::Double => "double",
            Kind::Text => "string",
            Kind::Binary => "binary",
        };
        json!({ "name": name, "type": kind, "nullable": true, "metadata": {} })
    });
    let id = hex::encode(hash_bytes(table.name().as_bytes()));
    [
        json!({ "protocol": { "minReaderVersion": 1, "minWriterVersion": 2 } }),
        json!({ "metaData": {
            "id": ([0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &id[range]).join("-")),
            "format": { "provider": "parquet", "options": {} },
            "schemaString": json!({ "type": "struct", "fields": Vec::from_iter(fields) }).to_string(),
            "partitionColumns": [],
            "configuration": {},
        } }),
    ]
}

fn describe_addition(file: &ListedFile, time_ms: u64) -> Json {
    let mut statistics = json!({ "numRecords": file.row_count });
    if let Some((start_ms, end_ms)) = file.bounds_ms {
        statistics["minValues"] = json!({ "timestamp": format_timestamp(start_ms) });
        statistics["maxValues"] = json!({ "timestamp": format_timestamp(end_ms) });
    }
    json!({ "add": {
        "path": file.path,
        "partitionValues": {},
        "size": file.size_bytes,
        "modificationTime": time_ms,
        "dataChange": true,
        "stats": statistics.to_string(),
    } })
}

/// Returns the entry that follows `previous`, which is `None` for the first version or after a damaged snapshot.
fn encode_entry(table: Table, previous: Option<&Snapshot>, snapshot: &Snapshot) -> Vec<u8> {
    let time_ms = snapshot.header.as_of_ms;
    let old = BTreeSet::from_iter(previous.iter().flat_map(|it| it.list_files(table)));
    let new = BTreeSet::from_iter(snapshot.list_files(table));
    let kept_paths = BTreeSet::from_iter(new.iter().map(|file| &file.path));
    let mut actions = vec![json!({ "commitInfo": { "timestamp": time_ms, "operation": "WRITE" } })];
    actions.extend(describe_table(table).into_iter().filter(|_| {
        previous.is_none_or(|it| it.header.rules_version != snapshot.header.rules_version)
    }));
    for file in old.iter().filter(|file| !kept_paths.contains(&file.path)) {
        actions.push(json!({ "remove": { "path": file.path, "deletionTimestamp": time_ms, "dataChange": true } }));
    }
    actions.extend(
        new.difference(&old)
            .map(|file| describe_addition(file, time_ms)),
    );
    (actions
        .iter()
        .flat_map(|action| format!("{action}\n").into_bytes()))
    .collect()
}

fn encode_checkpoint(table: Table, snapshot: &Snapshot) -> Result<Vec<u8>> {
    let additions =
        (snapshot.list_files(table)).map(|file| describe_addition(file, snapshot.header.as_of_ms));
    let actions = Vec::from_iter(describe_table(table).into_iter().chain(additions));
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_created_by("pastnet".to_owned())
        .build();
    let schema = Arc::new(parse_message_type(CHECKPOINT_SCHEMA)?);
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::new(properties))?;
    let columns = writer.schema_descr().columns().to_vec();
    let mut group = writer.next_row_group()?;
    for column in columns {
        // Only an action's group is ever absent, and every map and list is empty.
        let path = column.path().parts();
        let levels = Vec::from_iter(
            actions
                .iter()
                .map(|it| i16::from(it.get(&path[0]).is_some())),
        );
        let pointer = format!("/{}", path.join("/"));
        let values = actions.iter().filter_map(|action| action.pointer(&pointer));
        let zeros = vec![0; levels.len()];
        let (levels, repetitions) = (
            Some(&levels[..]),
            Some(&zeros[..]).filter(|_| column.max_rep_level() > 0),
        );
        let mut output = group.next_column()?.expect("the schema has this column");
        macro_rules! write_values {
            ($writer:expr, $convert:expr) => {
                $writer.write_batch(
                    &Vec::from_iter(values.filter_map($convert)),
                    levels,
                    repetitions,
                )?
            };
        }
        match output.untyped() {
            ColumnWriter::BoolColumnWriter(it) => write_values!(it, Json::as_bool),
            ColumnWriter::Int32ColumnWriter(it) => {
                write_values!(it, |it| Some(it.as_i64()? as i32))
            }
            ColumnWriter::Int64ColumnWriter(it) => write_values!(it, Json::as_i64),
            ColumnWriter::ByteArrayColumnWriter(it) => {
                write_values!(it, |it| it.as_str().map(ByteArray::from))
            }
            _ => unreachable!("the schema has no other type"),
        };
        output.close()?;
    }
    group.close()?;
    Ok(writer.into_inner()?)
}

/// Returns the paths and contents of the log objects of `table` for `snapshot`, in the order in which to write them.
pub fn list_log_objects(
    table: Table,
    previous: Option<&Snapshot>,
    snapshot: &Snapshot,
) -> Result<Vec<(String, Vec<u8>)>> {
    let (version, mut objects) = (snapshot.header.version, Vec::new());
    if snapshot.header.has_checkpoint {
        objects.push((
            format_log_path(table, version, "checkpoint.parquet"),
            encode_checkpoint(table, snapshot)?,
        ));
    }
    objects.push((
        format_log_path(table, version, "json"),
        encode_entry(table, previous, snapshot),
    ));
    Ok(objects)
}

/// Returns the path and the version of each object in the log of `table`.
pub fn list_log(store: &Store, table: Table) -> Result<Vec<(String, u64)>> {
    let directory = format!("{}/_delta_log", table.name());
    let names = store.list_objects(&directory)?.into_iter();
    Ok(names
        .filter_map(|name| Some((format!("{directory}/{name}"), name.get(..20)?.parse().ok()?)))
        .collect())
}

/// Returns whether every log has `version`.
pub fn is_version_complete(store: &Store, version: u64) -> Result<bool> {
    Ok((store.read_object(&format_log_path(Table::Snapshot, version, "json"))?).is_some())
}

/// Returns the versions up to `last_version` that a log lacks after its last checkpoint.
pub fn list_unlogged_versions(store: &Store, last_version: u64) -> Result<BTreeSet<u64>> {
    let mut unlogged = BTreeSet::new();
    for table in Table::ALL {
        let (entries, checkpoints): (Vec<_>, Vec<_>) =
            (list_log(store, table)?.into_iter()).partition(|it| it.0.ends_with(".json"));
        let versions = BTreeSet::from_iter(entries.into_iter().map(|it| it.1));
        let first_version = checkpoints.iter().map(|it| it.1).max().unwrap_or(0);
        unlogged.extend((first_version..=last_version).filter(|it| !versions.contains(it)));
    }
    Ok(unlogged)
}

/// Writes the log objects of `snapshot` that are missing.
pub fn write_logs(store: &Store, previous: Option<&Snapshot>, snapshot: &Snapshot) -> Result<()> {
    let write_log = |table: &Table| {
        let objects = list_log_objects(*table, previous, snapshot)?;
        (objects.into_iter())
            .try_for_each(|(path, bytes)| store.create_object(&path, bytes).map(drop))
    };
    let (last, others) = Table::ALL.split_last().expect("there are tables");
    others.par_iter().try_for_each(write_log)?;
    write_log(last)
}
