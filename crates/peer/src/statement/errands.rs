//! Finishing one range of another peer's query.

use net::Request;
use query::Errand;

use crate::{Peer, names};

impl Peer {
    pub(crate) fn serve_errands(&self) {
        let peer = self.clone();
        self.0.net.serve(move |root, errand: Errand| peer.clone().run_errand(root, errand));
    }

    async fn run_errand(self, root: net::PeerId, errand: Errand) -> <Errand as Request>::Reply {
        let work = sql::Errand::read(&errand.work)?;
        let view = self.0.catalog.view_at(errand.view, Some(root)).await.ok()?;
        let planned = work.clone();
        let plan = move |tables: &dyn sql::Tables| planned.plan(tables);
        let query = names::read_at(&self.0.host, &view, errand.snapshot, plan).await.0.ok()?;
        self.0.engine.run_errand(errand, |scatter| work.run(query, scatter)).await
    }
}
