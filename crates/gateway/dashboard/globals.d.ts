// vendor/uPlot.iife.min.js defines the global `uPlot`; the npm package of the same version has its types.
/// <reference types="uplot" />
