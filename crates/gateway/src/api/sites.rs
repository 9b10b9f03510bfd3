//! Sites as JSON, GeoJSON or CSV.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::http::header;
use axum::response::IntoResponse;
use pastnet_client::rows::{Format, escape_csv};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

use super::listings::{ChannelSpan, Coordinates, Page, PageRequest};
use super::readings::get_content_type;
use super::selection::SensorFilter;
use crate::catalog::{self, Catalog};
use crate::error::ApiResult;
use crate::parameters::Parameters;
use crate::view::View;

/// The columns before the attributes.
const COLUMN_NAMES: [&str; 5] = ["id", "latitude", "longitude", "sensors", "variables"];

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum SiteFormat {
    Json,
    GeoJson,
    Csv,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SiteParameters {
    /// The format of the body. The default is `json`.
    #[param(inline)]
    format: Option<SiteFormat>,
}

#[derive(Serialize, ToSchema)]
pub struct Site {
    id: String,
    coordinates: Option<Coordinates>,
    /// The devices that are or were here, in order of their arrival.
    sensors: Vec<String>,
    variables: BTreeSet<String>,
    /// When each device had which measured or derived variable here, in which unit.
    spans: Vec<ChannelSpan>,
    /// Of each name, the value of the latest device that has it.
    attributes: BTreeMap<String, String>,
}

impl Site {
    fn new(catalog: &Catalog, site: &catalog::Site) -> Self {
        let sensors = site.sensors.iter();
        let spans = (sensors.clone().flat_map(|id| catalog.list_spans(*id)))
            .filter(|span| span.site == site.name);
        let spans = Vec::from_iter(spans.map(|span| ChannelSpan::new(catalog, &span)));
        Self {
            id: site.name.clone(),
            coordinates: site.coordinates.map(Into::into),
            sensors: sensors
                .map(|id| catalog.get_sensor(*id).name.clone())
                .collect(),
            variables: spans.iter().map(|span| span.variable.clone()).collect(),
            spans,
            attributes: catalog.collect_attributes(site),
        }
    }

    /// Adds the attributes `derived_variables` and `ratings` if the site has any, for a format without `spans`.
    fn flatten_spans(mut self) -> Self {
        let derived = (self.spans.iter()).filter(|span| !span.ratings.is_empty());
        let variables = BTreeSet::from_iter(derived.clone().map(|span| span.variable.as_str()));
        let ratings = derived
            .flat_map(|span| &span.ratings)
            .map(String::as_str)
            .collect();
        for (name, values) in [("derived_variables", variables), ("ratings", ratings)] {
            if !values.is_empty() {
                (self.attributes).insert(name.to_owned(), Vec::from_iter(values).join(";"));
            }
        }
        self
    }

    /// Returns a feature of RFC 7946. Its properties are flat, so that a GIS shows each as a column.
    fn into_feature(self) -> Value {
        let mut properties = json!(self.attributes);
        (
            properties["id"],
            properties["sensors"],
            properties["variables"],
        ) = (json!(self.id), json!(self.sensors), json!(self.variables));
        let geometry = (self.coordinates).map(
            |point| json!({ "type": "Point", "coordinates": [point.longitude, point.latitude] }),
        );
        json!({ "type": "Feature", "id": self.id, "geometry": geometry, "properties": properties })
    }
}

fn format_csv(sites: &[Site]) -> String {
    let names = sites.iter().flat_map(|site| site.attributes.keys());
    let names: BTreeSet<&str> = names
        .map(String::as_str)
        .filter(|name| !COLUMN_NAMES.contains(name))
        .collect();
    let header: Vec<_> = (COLUMN_NAMES.iter().chain(&names))
        .map(|name| escape_csv(name))
        .collect();
    let format_row = |site: &Site| {
        let [latitude, longitude] = site.coordinates.map_or_else(Default::default, |point| {
            [point.latitude, point.longitude].map(|degrees| degrees.to_string())
        });
        let variables = Vec::from_iter(site.variables.iter().cloned()).join(";");
        let fields = [
            escape_csv(&site.id),
            latitude,
            longitude,
            escape_csv(&site.sensors.join(";")),
            escape_csv(&variables),
        ];
        // A number is no formula, and would turn into text with an apostrophe.
        let escape_value = |text: &String| {
            if text.parse::<f64>().is_ok_and(f64::is_finite) {
                text.clone()
            } else {
                escape_csv(text)
            }
        };
        let attributes = names.iter().map(|name| {
            site.attributes
                .get(*name)
                .map(escape_value)
                .unwrap_or_default()
        });
        fields
            .into_iter()
            .chain(attributes)
            .collect::<Vec<_>>()
            .join(",")
            + "\n"
    };
    header.join(",") + "\n" + &sites.iter().map(format_row).collect::<String>()
}

/// The sites of the selected sensors, by id
#[utoipa::path(
    get, path = "/api/v1/sites", params(SensorFilter, PageRequest, SiteParameters),
    responses((status = OK, description = "One page, a GeoJSON feature collection or a table.", content((Page<Site> = "application/json"), ("application/geo+json"), ("text/csv")))),
)]
pub async fn list_sites(view: View, mut parameters: Parameters) -> ApiResult {
    let (filter, request): (SensorFilter, PageRequest) =
        (parameters.take_fields()?, parameters.take_fields()?);
    let SiteParameters { format } = parameters.take_fields()?;
    parameters.reject_unknown()?;
    let (catalog, selected, _) = filter.resolve(&view).await?;
    let series = filter.create_series_filter(&catalog);
    let conditions = filter.create_conditions();
    let is_selected = |site: &&catalog::Site| {
        let mut sensors = (site.sensors.iter()).filter(|id| selected.binary_search(id).is_ok());
        request.matches(&site.name, [])
            && sensors.any(|id| {
                let descriptions = catalog.list_descriptions(*id).map(|(_, it)| it);
                (descriptions.filter(|it| it.site == site.name).last())
                    .is_some_and(|it| conditions.matches(it))
                    && (catalog.select_spans(&series, *id).iter())
                        .any(|span| span.site == site.name)
            })
    };
    let sites = catalog
        .sites
        .iter()
        .filter(is_selected)
        .map(|site| Site::new(&catalog, site));
    let limit = request.limit.map_or(usize::MAX, |limit| limit.0.0);
    Ok(match format.unwrap_or(SiteFormat::Json) {
        SiteFormat::Json => request.build_page(sites, |site| &site.id).into_response(),
        SiteFormat::Csv => (
            get_content_type(Format::Csv),
            format_csv(
                &sites
                    .take(limit)
                    .map(Site::flatten_spans)
                    .collect::<Vec<_>>(),
            ),
        )
            .into_response(),
        SiteFormat::GeoJson => {
            let features: Value = sites
                .take(limit)
                .map(|site| site.flatten_spans().into_feature())
                .collect();
            let collection = Json(json!({ "type": "FeatureCollection", "features": features }));
            ([(header::CONTENT_TYPE, "application/geo+json")], collection).into_response()
        }
    })
}
