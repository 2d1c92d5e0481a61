//! Progress on standard error. Bars are drawn only on a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar over `total` of `unit`, which vanishes when dropped.
pub fn bar(task: &'static str, total: u64, unit: &str) -> ProgressBar {
    let template =
        format!("  {{prefix}} {{bar:32.cyan/dim}} {{human_pos}} of {{human_len}} {unit}, {{eta}} left");
    let style = ProgressStyle::with_template(&template).expect("the template is fixed").progress_chars("━╸━");
    ProgressBar::new(total).with_style(style).with_prefix(task).with_finish(ProgressFinish::AndClear)
}
