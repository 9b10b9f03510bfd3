//! `pastnet rating`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use pastnet_client::rows::are_stage_units_compatible;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Curve, Rating, Registry, SeriesEffect};
use pastnet_protocol::Decimal;
use pastnet_table::{Interpolation, RatingOptions, read_rating};

use crate::arguments::{DecimalArgument, DeploymentArgument};
use crate::series_record::{SeriesArguments, open_session, submit_entries};

const EXAMPLES: &str = "\
Examples:
  pastnet rating add --site bowie --variable stage --file rating.rdb --from 2027-04-01 --reason 'USGS rating 20.0'
  pastnet rating add --site flume --variable head --coefficient 4 --exponent 1.522 --max-stage 2.5 --unit cfs \\
      --from 2027-04-01 --reason '1 ft Parshall flume'
  pastnet rating shift --site bowie --variable stage --shift -0.04 --from 2027-06-12 --reason 'Measurement 33'

With --to, the rating and the shift that apply then are signed again from that time on.
The id of the record is printed last. `pastnet withdraw ID` cancels it, and `pastnet log --site ID` lists all.";

/// Derive discharge from stage with a signed, dated rating
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(subcommand)]
    action: Action,
    /// Do not ask for confirmation
    #[arg(long, global = true)]
    yes: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign a rating; it applies until --to, or until the --from of a later one
    Add {
        #[command(flatten)]
        series: SeriesArguments,
        #[command(flatten)]
        rating: Box<RatingArguments>,
    },
    /// Sign a shift; it applies until --to, or until the --from of a later shift or rating
    Shift {
        #[command(flatten)]
        series: SeriesArguments,
        /// Added to the stage before the rating is applied, in the stage's unit
        #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
        shift: Decimal,
    },
}

#[derive(clap::Args)]
struct RatingArguments {
    /// A USGS rating file, or a table with the columns stage and discharge
    #[arg(long, value_name = "FILE", required_unless_present = "coefficient")]
    file: Option<PathBuf>,
    /// Between the points of a table: linear (the default) or logarithmic
    #[arg(long, value_name = "KIND", conflicts_with = "coefficient")]
    interpolation: Option<Interpolation>,
    #[command(flatten)]
    decimal: DecimalArgument,
    /// C of a flume's or weir's formula, C (stage - offset)^exponent
    #[arg(long, value_name = "NUMBER", conflicts_with = "file", requires_all = ["exponent", "max_stage", "unit"])]
    coefficient: Option<Decimal>,
    /// The formula's exponent
    #[arg(long, value_name = "NUMBER", conflicts_with = "file")]
    exponent: Option<Decimal>,
    /// The greatest stage for which the formula holds
    #[arg(
        long,
        value_name = "NUMBER",
        conflicts_with = "file",
        allow_hyphen_values = true
    )]
    max_stage: Option<Decimal>,
    /// The stage of zero flow, for a formula or a logarithmic table [default: 0]
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
    offset: Option<Decimal>,
    /// The unit of discharge, unless the file states it
    #[arg(long, value_name = "UNIT")]
    unit: Option<String>,
    /// The unit of the rating's stages, unless the file states it [default: the variable's]
    #[arg(long, value_name = "UNIT")]
    stage_unit: Option<String>,
    /// The name of the derived variable
    #[arg(long, value_name = "NAME", default_value = "discharge")]
    derived_variable: String,
}

impl RatingArguments {
    fn read_rating(&self, stage_unit: String) -> Result<Rating> {
        let rating = match (
            &self.file,
            self.coefficient,
            self.exponent,
            self.max_stage,
            &self.unit,
        ) {
            (Some(path), ..) => {
                let options = RatingOptions {
                    unit: self.unit.clone(),
                    is_unit_optional: false,
                    stage_unit: self.stage_unit.clone(),
                    default_stage_unit: stage_unit,
                    interpolation: self.interpolation,
                    offset: self.offset,
                    decimal_separator: self.decimal.get_separator(),
                };
                read_rating(path, &options).with_context(|| path.display().to_string())?
            }
            (None, Some(coefficient), Some(exponent), Some(max_stage), Some(unit)) => Rating {
                variable: String::new(),
                unit: unit.clone(),
                stage_unit,
                source: String::new(),
                curve: Curve::Power {
                    coefficient,
                    exponent,
                    offset: self.offset.unwrap_or(Decimal::new(0, 0)),
                    max_stage,
                },
            },
            _ => bail!("a formula needs --coefficient, --exponent, --max-stage and --unit"),
        };
        let variable = self.derived_variable.clone();
        Ok(Rating { variable, ..rating })
    }

    /// Returns the rating. Fails if it could give no discharge for `series`.
    fn create_rating(&self, registry: &Registry, series: &SeriesArguments) -> Result<Rating> {
        let (units, spans) = (series.list_units(registry)?, series.list_spans(registry)?);
        let list_devices = |name: &str| {
            let measured =
                (spans.iter()).filter(|span| span.stage.is_none() && span.variable.name == name);
            Vec::from_iter(measured.map(|span| span.sensor))
        };
        let (from_ms, _) = series.resolve_times(registry)?;
        let is_retired =
            |id| (registry.get_end_of_service_ms(id)).is_some_and(|end_ms| end_ms <= from_ms);
        ensure!(
            !list_devices(&series.variable).is_empty(),
            "variable {:?} is derived; expected a measured stage",
            series.variable
        );
        ensure!(
            list_devices(&self.derived_variable)
                .into_iter()
                .all(is_retired),
            "site {:?} measures {:?}; pass another --derived-variable",
            series.site,
            self.derived_variable
        );
        let only_unit = units.first().filter(|_| units.len() == 1);
        let stage_unit = (self.stage_unit.as_ref().or(only_unit)).with_context(|| {
            format!(
                "the stage has the units {units:?} in this range; pass the rating's as --stage-unit"
            )
        })?;
        let rating = self.read_rating(stage_unit.clone())?;
        rating.validate().map_err(anyhow::Error::msg)?;
        for unit in &units {
            ensure!(
                are_stage_units_compatible(unit, &rating.stage_unit),
                "the stage is in {unit:?}, which does not convert to the rating's {:?}",
                rating.stage_unit
            );
        }
        Ok(rating)
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (Action::Add { series, .. } | Action::Shift { series, .. }) = &arguments.action;
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let session = open_session(&deployment, &[&series.site])?;
    let registry = session.get_registry();
    let effect = match &arguments.action {
        Action::Add { rating, .. } => {
            SeriesEffect::Rating(rating.create_rating(&registry, series)?)
        }
        Action::Shift { shift, .. } => SeriesEffect::Shift(*shift),
    };
    let entry = series.create_entry(&registry, effect)?;
    if let SeriesEffect::Shift(_) = entry.effect {
        let is_rated = series.list_spans(&registry)?.iter().any(|span| {
            span.range_ms.contains(&entry.from_ms)
                && span.stage.is_some_and(|stage| stage.name == entry.variable)
        });
        ensure!(
            is_rated,
            "no rating of {:?} applies at --from; add the rating first",
            entry.variable
        );
    }
    submit_entries(&deployment, &session, &[entry], None, arguments.yes)?;
    Ok(ExitCode::SUCCESS)
}
