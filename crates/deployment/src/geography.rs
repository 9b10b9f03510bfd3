//! Distances and spatial partitions of points on the globe.

use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use crate::spec::{Coordinates, SensorSpec};

/// No terrestrial radio link of a sensor is longer.
pub const MAX_RADIO_RANGE_KM: f64 = 200.0;
const EARTH_RADIUS_KM: f64 = 6371.0;

/// A point on the unit sphere. Euclidean distance between such points orders them like
/// great-circle distance, also across the antimeridian and the poles.
pub type Point = [f64; 3];

/// Returns the point on the unit sphere at `coordinates`.
pub fn convert_to_point(coordinates: Coordinates) -> Point {
    let latitude = coordinates.latitude.to_radians();
    let longitude = coordinates.longitude.to_radians();
    [
        latitude.cos() * longitude.cos(),
        latitude.cos() * longitude.sin(),
        latitude.sin(),
    ]
}

/// Returns the length of the chord, which below 500 km is within 0.03% of the great-circle distance.
pub fn get_distance_km(left: Point, right: Point) -> f64 {
    let squares = (left.iter().zip(right)).map(|(left, right)| (left - right).powi(2));
    EARTH_RADIUS_KM * squares.sum::<f64>().sqrt()
}

/// Returns the radius of the smallest disc that holds `count` of `points`, if it is below `limit_km`.
pub fn get_enclosing_radius_km(points: &[Point], count: usize, limit_km: f64) -> Option<f64> {
    const ROUNDING_KM: f64 = 1e-6;
    let mut smallest_km = limit_km;
    // That disc has one, two or three points on its boundary, and its centre is a weighted mean of them.
    for (first_index, first) in points.iter().enumerate() {
        for (second_index, second) in points.iter().enumerate().skip(first_index) {
            if get_distance_km(*first, *second) >= 2.0 * smallest_km {
                continue;
            }
            for third in &points[second_index..] {
                let corners = [*first, *second, *third];
                let [a, b, c] = [(1, 2), (0, 2), (0, 1)]
                    .map(|(from, to)| get_distance_km(corners[from], corners[to]).powi(2));
                let weights = match third == second {
                    true => [1.0, 1.0, 0.0],
                    false => [a * (b + c - a), b * (a + c - b), c * (a + b - c)],
                };
                let sum: f64 = weights.iter().sum();
                let centre = [0, 1, 2].map(|axis| {
                    (0..3)
                        .map(|it| weights[it] * corners[it][axis])
                        .sum::<f64>()
                        / sum
                });
                // Collinear corners give no number, which compares as false.
                let radius_km = get_distance_km(centre, *first);
                let is_inside =
                    |point: &&Point| get_distance_km(centre, **point) <= radius_km + ROUNDING_KM;
                if radius_km < smallest_km && points.iter().filter(is_inside).count() >= count {
                    smallest_km = radius_km;
                }
            }
        }
    }
    (smallest_km < limit_km).then_some(smallest_km)
}

/// Answers nearest-neighbour queries over indexed points.
pub struct SpatialIndex(RTree<GeomWithData<Point, usize>>);

impl SpatialIndex {
    /// Builds the index from pairs of a caller's index and its point.
    pub fn new(points: &[(usize, Point)]) -> Self {
        let entries = points
            .iter()
            .map(|(index, point)| GeomWithData::new(*point, *index));
        Self(RTree::bulk_load(entries.collect()))
    }

    /// Returns the indices of up to `count` points, nearest to `point` first.
    pub fn find_nearest(&self, point: Point, count: usize) -> Vec<usize> {
        let neighbours = self.0.nearest_neighbor_iter(&point);
        neighbours.take(count).map(|entry| entry.data).collect()
    }

    /// Iterates over the indices of the points within `radius_km` of `point`.
    pub fn find_within(&self, point: Point, radius_km: f64) -> impl Iterator<Item = usize> {
        let squared_radius = (radius_km / EARTH_RADIUS_KM).powi(2);
        (self.0.locate_within_distance(point, squared_radius)).map(|entry| entry.data)
    }
}

/// Returns the names of the `sensors` that are over [`MAX_RADIO_RANGE_KM`] from all of `stations`.
pub fn list_distant_sensors(
    sensors: &[SensorSpec],
    stations: impl Iterator<Item = Coordinates>,
) -> Vec<&str> {
    let tree = RTree::bulk_load(stations.map(convert_to_point).collect());
    let max_squared_distance = (MAX_RADIO_RANGE_KM / EARTH_RADIUS_KM).powi(2);
    let is_distant = |coordinates| {
        let mut neighbours =
            tree.nearest_neighbor_iter_with_distance_2(&convert_to_point(coordinates));
        (neighbours.next())
            .is_some_and(|(_, squared_distance)| squared_distance > max_squared_distance)
    };
    (sensors
        .par_iter()
        .filter(|sensor| sensor.coordinates.is_some_and(is_distant)))
    .map(|sensor| sensor.name.as_str())
    .collect()
}

/// Splits `points` into `part_count` compact areas of nearly equal weight by recursive bisection,
/// and returns each area's indices. Consecutive areas tend to be adjacent.
pub fn partition_points(
    points: &mut [(usize, Point)],
    part_count: usize,
    get_weight: &(impl Fn(usize) -> f64 + Sync),
) -> Vec<Vec<usize>> {
    if part_count <= 1 {
        return vec![points.iter().map(|(index, _)| *index).collect()];
    }
    let extents = [0, 1, 2].map(|axis| {
        let values = points.iter().map(|(_, point)| point[axis]);
        values.clone().fold(f64::MIN, f64::max) - values.fold(f64::MAX, f64::min)
    });
    let axis = (0..3)
        .max_by(|left, right| extents[*left].total_cmp(&extents[*right]))
        .unwrap_or(0);
    points.par_sort_by(|(_, left), (_, right)| left[axis].total_cmp(&right[axis]));
    let left_part_count = part_count / 2;
    let weights = points.iter().map(|(index, _)| get_weight(*index));
    let mut missing_weight =
        weights.clone().sum::<f64>() * left_part_count as f64 / part_count as f64;
    let is_left = |weight: &f64| {
        missing_weight -= weight;
        missing_weight + weight / 2.0 > 0.0
    };
    let left_count = weights.take_while(is_left).count();
    let (left, right) = points.split_at_mut(left_count);
    let (mut parts, right_parts) = rayon::join(
        || partition_points(left, left_part_count, get_weight),
        || partition_points(right, part_count - left_part_count, get_weight),
    );
    parts.extend(right_parts);
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_points(longitudes: &[f64]) -> Vec<(usize, Point)> {
        let convert = |longitude: &f64| {
            convert_to_point(Coordinates {
                latitude: 10.0,
                longitude: *longitude,
            })
        };
        longitudes.iter().map(convert).enumerate().collect()
    }

    #[test]
    fn nearest_neighbour_crosses_the_antimeridian() {
        let index = SpatialIndex::new(&create_points(&[170.0, -179.5, 0.0]));
        assert_eq!(index.find_nearest(create_points(&[179.5])[0].1, 2), [1, 0]);
    }

    #[test]
    fn enclosing_radius_is_that_of_the_smallest_disc() {
        let get_radius_km = |offsets_km: &[(f64, f64)], count| {
            let convert = |(north, east): &(f64, f64)| {
                convert_to_point(Coordinates {
                    latitude: (north / EARTH_RADIUS_KM).to_degrees(),
                    longitude: (east / EARTH_RADIUS_KM).to_degrees(),
                })
            };
            let points = Vec::from_iter(offsets_km.iter().map(convert));
            get_enclosing_radius_km(&points, count, 100.0)
                .map(|radius| (radius * 100.0).round() / 100.0)
        };
        let acute = [(0.0, -12.0), (0.0, 12.0), (18.0, 0.0), (500.0, 0.0)];
        assert_eq!(get_radius_km(&acute, 3), Some(13.0));
        assert_eq!(get_radius_km(&acute, 4), None);
        assert_eq!(
            get_radius_km(&[(1.0, 0.0), (0.0, -12.0), (0.0, 12.0)], 3),
            Some(12.0)
        );
        assert_eq!(
            get_radius_km(&[(0.0, 0.0), (0.0, 10.0), (0.0, 30.0)], 3),
            Some(15.0)
        );
        assert_eq!(get_radius_km(&[(5.0, 5.0); 3], 3), Some(0.0));
    }

    #[test]
    fn partition_groups_neighbours() {
        let mut parts = partition_points(
            &mut create_points(&[1.0, 9.0, 5.0, 9.1, 1.1, 5.1]),
            3,
            &|_| 1.0,
        );
        parts.iter_mut().for_each(|part| part.sort_unstable());
        parts.sort();
        assert_eq!(parts, [[0, 4], [1, 3], [2, 5]]);
    }
}
