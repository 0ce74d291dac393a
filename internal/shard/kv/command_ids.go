package kv

import "github.com/lirawell/stillpoint/internal/base"

// VisitTransactionIDs visits the id of each transaction that the logged command would execute, stage or grant. The ids are
// valid during the call only.
func VisitTransactionIDs(data []byte, visit func(id []byte)) error {
	var decoded command
	if err := decoded.decode(data); err != nil || decoded.kind != commandActions {
		return err
	}
	decoder := base.NewDecoder(decoded.actions)
	for decoder.Len() > 0 {
		if decoded.readAction(&decoder); decoder.Err() != nil {
			break
		}
		if kind := decoded.action.Kind; kind == ActionExecute || kind == ActionStage || kind == ActionPrepare || kind == ActionWrite {
			visit(decoded.action.ID)
		}
	}
	return decoder.Err()
}
